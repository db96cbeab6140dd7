#include "controller/main/archive_verbs.h"

namespace tercet::controller {

void serve_archive_verbs(ManagementApi& api, GuestVerbs& guests) {
  Controller& controller = api.controller();

  api.serve(verbs::kRestoreFromArchive, [&](auto& call) {
    const api::ArchiveRestoreRequest& asked = call.request;
    if (call.tenant && asked.force) return call.refuse(403, "only the operator may give --force");
    if (!guests.lets_in(call)) return;
    ArchiveRestore order{
        .name = call.name, .replace = asked.replace, .force = asked.force, .by = call.by};
    order.accepts_loss = asked.accept_loss;
    if (asked.succession != 0) order.succession = GuestId{asked.succession};
    if (asked.until) {
      const double now = to_seconds(api.node().loop().wall_time().time_since_epoch());
      if (*asked.until < 0 || *asked.until > now)
        return call.refuse(400, "--until must be in the past");
      order.until = WallTime(from_milliseconds(1000 * *asked.until));
    }
    controller.restore_from_archive(std::move(order), guests.when_deployed(call, call.name));
  });

  const auto change_hold = [&api](const auto& call, HoldChange change, const std::string& from,
                                  const std::string& to) {
    if (to.size() > api::HoldRequest::kLongestHolder) return call.refuse(400, "holder is too long");
    const Outcome<GuestStatus> guest = api.find_sound_guest(call);
    if (!guest) return api.refuse(call, guest.error());
    change.from = from;
    change.to = to;
    api.controller().change_hold(call.name, change, call.done, call.by);
  };
  api.serve(verbs::kDrainGuest, [=](auto& call) {
    change_hold(call, HoldChange::begin(Hold::kDraining), {}, call.request.holder);
  });
  api.serve(verbs::kBeginReview, [=](auto& call) {
    change_hold(call, HoldChange::begin(Hold::kStopping), call.request.holder, call.request.holder);
  });
  api.serve(verbs::kEndReview, [=](auto& call) {
    const std::string& holder = call.request.holder;
    change_hold(call, holder.empty() ? HoldChange::release() : HoldChange::end(), holder, {});
  });
  api.serve(verbs::kSalvage, [=](auto& call) { change_hold(call, HoldChange::salvage(), {}, {}); });
  api.serve(verbs::kAcceptKeys,
            [=](auto& call) { change_hold(call, HoldChange::accept_keys(), {}, {}); });
  api.serve(verbs::kRestorable, [&](auto& call) {
    const Outcome<GuestStatus> guest = api.find_sound_guest(call);
    if (!guest) return api.refuse(call, guest.error());
    const auto answer = [done = call.done](Outcome<> restorable) {
      if (!restorable && restorable.error().kind == Refusal::Kind::kForbidden)
        restorable.error().message.insert(0, api::kNotRestorable);
      done(restorable);
    };
    controller.check_restorable(call.name, answer, call.by);
  });
  api.serve(verbs::kFinalBackup,
            [&](auto& call) { controller.find_final_backup(call.name, call.tenant, call.done); });

  api.serve(verbs::kRestoreSite, [&](auto& call) {
    controller.restore_site([done = call.done](const Outcome<std::vector<ArchivedGuest>>& lost) {
      done(lost.map([](const std::vector<ArchivedGuest>& all) {
        std::vector<api::ArchivedGuestView> views;
        views.reserve(all.size());
        for (const ArchivedGuest& each : all) views.push_back({each.name, each.succession.value});
        return views;
      }));
    });
  });
}

}  // namespace tercet::controller
