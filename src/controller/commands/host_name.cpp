#include "controller/commands/host_name.h"

#include <algorithm>

namespace tercet::controller {
namespace {

bool is_letter(char each) { return each >= 'a' && each <= 'z'; }

bool is_label(std::string_view text) {
  return !text.empty() && text.size() <= 63 && text.front() != '-' && text.back() != '-' &&
         std::ranges::all_of(text, [](char each) {
           return is_letter(each) || (each >= '0' && each <= '9') || each == '-';
         });
}

}  // namespace

Result<> check_host_name(std::string_view name) {
  bool is_good = name.size() <= 253 && name.find('.') != std::string_view::npos;
  std::string_view rest = name;
  for (size_t dot; (dot = rest.find('.')) != std::string_view::npos; rest.remove_prefix(dot + 1)) {
    is_good = is_good && is_label(rest.substr(0, dot));
  }
  if (is_good && is_label(rest) && is_letter(rest.front())) return {};
  return fail(
      "\"{:.80}\" is not a host name: give one like shop.example.com, in lower case and with no "
      "port",
      name);
}

Result<> check_tenant_has(std::string_view name, std::string_view tenant,
                          const std::vector<std::string>& domains) {
  // A tenant whose name had a dot would have names below another's.
  if (domains.empty() || !is_label(tenant)) {
    return fail(
        "only the cluster's operator may give this tenant's guest a host name: ask them to deploy "
        "it");
  }
  const std::string dotted = fmt::format(".{}", name);
  for (const std::string& domain : domains) {
    if (dotted.ends_with(fmt::format(".{}.{}", tenant, domain))) return {};
  }
  return fail(
      "the host name must be {}.{} or a name below it, unless the operator deploys the guest",
      tenant, domains.front());
}

}  // namespace tercet::controller
