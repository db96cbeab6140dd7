#include "controller/main/guest_verbs.h"

#include "common/runtime/offload.h"
#include "common/spec/replica_memory.h"
#include "controller/main/house_check.h"
#include "guest/replica/replica.h"

namespace tercet::controller {

GuestVerbs::GuestVerbs(ManagementApi& api, HouseRules rules) : api_(api), rules_(std::move(rules)) {
  controller_.set_house_check(std::bind_front(check_house_rules, rules_));
  api.serve(verbs::kDeploy, [this](auto& call) { deploy(call); });
  api.serve(verbs::kUpgrade, [this](auto& call) { upgrade(call); });
  api.serve(verbs::kStop, [this](auto& call) { stop(call, call.request, false); });
  api.serve(verbs::kStopProtected, [this](auto& call) { stop(call, call.request, true); });
  api.serve(verbs::kBackUp, [this](auto& call) { back_up(call); });
  api.serve(verbs::kDownloadPiece, [this](auto& call) { transfers_.send_piece(call); });
  api.serve(verbs::kUploadPiece,
            [this](auto& call) { transfers_.receive_piece(call, largest_upload(call)); });
  api.serve(verbs::kRestore, [this](auto& call) {
    auto origin = transfers_.seal(call.tenant, call.name);
    if (origin && !origin->empty()) return deploy(call, std::move(origin));
    call.refuse(404, "that upload has been lost, perhaps with a controller: begin again");
  });
}

void GuestVerbs::stop(const node::Exchange& exchange, const api::StopRequest& asked,
                      bool even_if_protected) {
  const std::string& state = asked.final_state;
  const bool is_hash =
      state.size() == 64 && state.find_first_not_of("0123456789abcdef") == std::string::npos;
  if (!state.empty() && (asked.holder.empty() || !is_hash))
    return exchange.refuse(400, "final_state must be a SHA-256 in hex, and goes with holder");
  // An earlier stop may not have reached etcd, and the next leader would then have the guest.
  if (const Outcome<> able = controller_.check_writable(); !able)
    return api_.refuse(exchange, able.error());
  const Outcome<GuestStatus> guest = api_.find_guest(exchange);
  if (!guest) return api_.refuse(exchange, guest.error());
  if (guest->spec.protect && !even_if_protected) {
    return exchange.refuse(
        403, fmt::format("{0} was deployed with --protect, so it was not stopped. To delete it and "
                         "all its state, use `tercet stop {0} --unprotect`",
                         exchange.name));
  }
  controller_.stop(exchange.name, exchange.tenant, api_.answer(exchange), exchange.by,
                   {exchange.query == "?force=true", asked.holder, asked.final_state});
}

// The state of the largest guest that the caller may deploy.
size_t GuestVerbs::largest_upload(const node::Exchange& exchange) const {
  GuestSpec largest = replica::largest_spec();
  if (!exchange.tenant) return ReplicaMemory(largest).largest_export();
  const Outcome<std::vector<QuotaUse>> quota = controller_.quota_of(*exchange.tenant);
  if (!quota) return kUsualExportedState;
  for (const QuotaUse& use : *quota) {
    const auto lower = [&](Quota::Limit Quota::*limit, uint32_t& setting) {
      if (use.kind->limit == limit) setting = std::min<uint64_t>(setting, use.most);
    };
    lower(&Quota::max_guest_memory_mib, largest.memory_mib);
    lower(&Quota::max_guest_data_mib, largest.data_mib);
    lower(&Quota::max_guest_key_limit, largest.key_limit);
    lower(&Quota::max_guest_key_history, largest.key_history);
  }
  return std::max(ReplicaMemory::at_most(largest).largest_export(), kUsualExportedState);
}

void GuestVerbs::back_up(const node::Exchange& exchange) {
  const Outcome<GuestStatus> guest = api_.find_guest_with_env(exchange);
  if (!guest) return api_.refuse(exchange, guest.error());
  if (!backups_.has_room(exchange.tenant))
    return exchange.refuse_for_now("too many backups at once: try again");
  if (exchange.tenant && !backups_.allows_tenant(guest->spec)) {
    return exchange.refuse(429, "you have made too many backups of late: wait for a minute");
  }
  const auto answer = [this, exchange](const Outcome<api::Parcel>& parcel) {
    parcel ? exchange.reply(*parcel) : api_.refuse(exchange, parcel.error());
  };
  // No copy of a guest leaves unless the history tells of it.
  const auto on_noted = [this, exchange, answer, spec = guest->spec](const Outcome<>& noted) {
    noted ? backups_.back_up(spec, exchange.tenant, answer) : api_.refuse(exchange, noted.error());
  };
  controller_.note({"backup", exchange.name, guest->spec.tenant}, on_noted, exchange.by);
}

bool GuestVerbs::lets_in(const node::Exchange& exchange) {
  if (!admissions_.has_room(exchange.tenant, exchange.body.size())) {
    exchange.refuse_for_now("too many deployments at once: try again");
    return false;
  }
  if (!exchange.tenant || controller_.take_deployment(*exchange.tenant)) return true;
  exchange.responder.send_problem(
      429, "that is over your quota of deployments a minute: wait, and see `tercet quota`",
      "Retry-After: 1\r\n");
  return false;
}

void GuestVerbs::deploy(const node::Exchange& exchange, std::shared_ptr<const Bytes> origin) {
  if (!lets_in(exchange)) return;
  admissions_.add(
      exchange.tenant, exchange.body.size(),
      [this, exchange, origin = std::move(origin)] { check_and_deploy(exchange, origin); });
}

void GuestVerbs::check_and_deploy(const node::Exchange& exchange,
                                  std::shared_ptr<const Bytes> origin) {
  const Outcome<std::vector<QuotaUse>> quota =
      origin && exchange.tenant ? controller_.quota_of(*exchange.tenant) : std::vector<QuotaUse>();
  offload(
      node_.loop(), Lane::kBulk,
      [body = exchange.body, tenant = exchange.tenant, rules = rules_, quota,
       origin = std::move(origin)] {
        return quota.and_then([&](const std::vector<QuotaUse>& uses) {
          return admit(body.view(), {tenant, rules, uses}, origin);
        });
      },
      [this,
       exchange =
           node::Exchange{
               exchange.path, exchange.name, exchange.tenant, {}, exchange.responder, exchange.by}](
          Outcome<Deployment> admitted) {
        admissions_.finish(exchange.tenant);
        // A restore that is told to try again will need its upload.
        const auto drop_upload = [this, exchange](const auto& outcome) {
          if (outcome || outcome.error().kind != Refusal::Kind::kNotYet)
            transfers_.drop(exchange.tenant, exchange.name);
        };
        if (!admitted) {
          drop_upload(admitted);
          return api_.refuse(exchange, admitted.error());
        }
        admitted->by = exchange.by;
        const Done<GuestStatus> answer = when_deployed(exchange, admitted->spec.name);
        controller_.deploy(std::move(*admitted),
                           [drop_upload, answer](Outcome<GuestStatus> outcome) {
                             drop_upload(outcome);
                             answer(std::move(outcome));
                           });
      });
}

void GuestVerbs::upgrade(const node::Exchange& exchange) {
  Outcome<GuestStatus> guest = api_.find_guest_with_env(exchange);
  if (!guest) return api_.refuse(exchange, guest.error());
  if (!lets_in(exchange)) return;
  const std::vector<uint64_t> past = controller_.past_upgrade_orders(guest->spec.id);
  admissions_.add(exchange.tenant, exchange.body.size(),
                  [this, exchange, past, spec = std::move(guest->spec)] {
                    check_and_upgrade(exchange, spec, past);
                  });
}

// The answer needs no pacing: it follows an output of the guest, which has left on the schedule.
void GuestVerbs::check_and_upgrade(const node::Exchange& exchange, const GuestSpec& guest,
                                   const std::vector<uint64_t>& past_orders) {
  offload(
      node_.loop(), Lane::kBulk,
      [body = exchange.body, applicant = Applicant{exchange.tenant, rules_}, guest, past_orders] {
        return admit_upgrade(body.view(), applicant, guest, past_orders);
      },
      [this,
       exchange =
           node::Exchange{exchange.path, {}, exchange.tenant, {}, exchange.responder, exchange.by}](
          Outcome<UpgradeOrder> admitted) {
        admissions_.finish(exchange.tenant);
        if (!admitted) return api_.refuse(exchange, admitted.error());
        admitted->by = exchange.by;
        controller_.upgrade(std::move(*admitted), api_.answer<api::GuestView>(exchange));
      });
}

Done<GuestStatus> GuestVerbs::when_deployed(const node::Exchange& exchange,
                                            const std::string& name) {
  if (!exchange.tenant) return api_.answer<api::GuestView>(exchange);
  OpenDeployment open{*exchange.tenant};
  if (const auto namesake = controller_.guest_status(name)) open.namesake = namesake->spec.id;
  return [later = api_.pacer().begin(name, std::move(open)),
          answer = api_.answer<api::GuestView>(exchange)](Outcome<GuestStatus> outcome) {
    later([answer, outcome = std::move(outcome)] { answer(outcome); });
  };
}

}  // namespace tercet::controller
