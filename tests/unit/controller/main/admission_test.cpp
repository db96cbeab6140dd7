// Requests that are refused before their module is tried.
#include "controller/main/admission.h"

#include <gmock/gmock.h>

#include "common/base/json.h"

namespace tercet::controller {
namespace {

using testing::HasSubstr;

// The operator has allowed no origin, so a request that is looked at closely is refused for that.
const Applicant kTenant{"ann"};

std::string refusal_of_deployment(const Bytes& members, bool is_restore = false) {
  const Bytes body = fmt::format(R"({{"name": "shop", "wasm": "", {}}})", members);
  return admit(body, kTenant, is_restore ? std::make_shared<const Bytes>("state") : nullptr)
      .error()
      .message;
}

std::string refusal_of_upgrade(const Bytes& members) {
  return admit_upgrade(fmt::format("{{{}}}", members), kTenant, {.name = "shop"}, {})
      .error()
      .message;
}

TEST(Admission, SettingsAreMeasuredBeforeTheirOriginsAreRead) {
  for (const char* list : {"allowed_calls", "idempotent_origins"}) {
    const Bytes members =
        fmt::format(R"("{}": {})", list, json::print(std::vector<std::string>(10'000, "http://a")));
    EXPECT_THAT(refusal_of_deployment(members), HasSubstr("24 KiB")) << list;
    EXPECT_THAT(refusal_of_upgrade(members), HasSubstr("24 KiB")) << list;
  }
}

TEST(Admission, CertificatesAreCountedBeforeTheirOriginsAreLookedUp) {
  EXPECT_THAT(refusal_of_upgrade(fmt::format(R"("partners": {{"unset_client_certs": {}}})",
                                             json::print(std::vector<std::string>(20'000)))),
              HasSubstr("at most 256 origins"));
}

TEST(Admission, ARestoreTakesOnlyHashesForItsCallersToken) {
  const auto refusal_of = [](const std::string& hashes) {
    return refusal_of_deployment(
        fmt::format(R"("allowed_calls": ["http://a"], "caller_token_hash": "{}")", hashes), true);
  };
  const std::string hash(64, 'a');
  for (const std::string& bad : {std::string(125'000, 'a'), std::string(64, 'g'), hash + ",",
                                 fmt::format("{0},{0},{0}", hash)})
    EXPECT_THAT(refusal_of(bad), HasSubstr("SHA-256"));
  for (const std::string& good : {std::string(), hash, fmt::format("{0},{0}", hash)})
    EXPECT_THAT(refusal_of(good), HasSubstr("--tenant-call"));
}

}  // namespace
}  // namespace tercet::controller
