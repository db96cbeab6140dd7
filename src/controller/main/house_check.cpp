#include "controller/main/house_check.h"

#include "controller/commands/host_name.h"
#include "controller/main/partner_admission.h"

namespace tercet::controller {

Outcome<> check_house_rules(const HouseRules& rules, GuestSpec& spec, const GuestSpec* replaced) {
  const GuestSpec usual{.timing = rules.timing};
  const GuestSpec& granted = replaced ? *replaced : usual;
  Result<> allowed = allow_for_tenant(spec.allowed_calls, granted.allowed_calls, rules.tenant_calls,
                                      spec.calls.value);
  if (allowed && !spec.host_name.empty() && spec.host_name != granted.host_name)
    allowed = check_tenant_has(spec.host_name, spec.tenant, rules.tenant_domains);
  if (!allowed) return refuse(Refusal::Kind::kForbidden, "{}", allowed.error().message);

  spec.timing = granted.timing;
  if (replaced) return {};
  // A call that is still open could be sent to one of these.
  std::erase_if(spec.former_calls.value, [&](const FormerOrigin& former) {
    CallSettings calls;
    return !allow_for_tenant({former.origin}, {}, rules.tenant_calls, calls) ||
           (!calls.public_only.empty() && !former.is_public_only.value);
  });
  return {};
}

}  // namespace tercet::controller
