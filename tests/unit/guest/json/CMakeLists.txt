tercet_unit_test(json_scanner tercet::guest::json nlohmann_json::nlohmann_json)
