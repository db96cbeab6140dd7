#include "sim/history.h"

#include <algorithm>
#include <cstring>
#include <set>

namespace tercet::sim {

Errand& History::add(const TallyOrder& order, Instant now) {
  return errands_.emplace_back(Errand{order, now});
}

Errand& History::inherit(const Errand& errand, Instant began) {
  Errand& copy = add(errand.order, errand.first_sent);
  copy.attempts_not_refused = 1;
  if (errand.acknowledged && *errand.acknowledged < began) copy.acknowledged = errand.acknowledged;
  if (!errand.answered || *errand.answered >= began || errand.reply.empty()) return copy;
  note_reply(copy, {.status = 200, .body = errand.reply}, *errand.answered);
  return copy;
}

void History::inherit_upgrades(const History& original, Instant began) {
  for (const auto& [token, told] : original.upgrades_) {
    note_upgrade(token, told.when < began ? told : Told{});
  }
}

std::vector<TallyEntry> History::parse(ByteView body) const {
  if (body.empty() || body.size() % sizeof(TallyEntry) != 0) {
    narration_.violation("guest {} let out {} bytes that it cannot have made", guest_, body.size());
  }
  std::vector<TallyEntry> entries(body.size() / sizeof(TallyEntry));
  std::memcpy(entries.data(), body.data(), body.size());
  return entries;
}

void History::note_entry(const TallyEntry& entry) {
  const auto at = seen_.try_emplace(entry.place, entry).first;
  if (std::memcmp(&at->second, &entry, sizeof entry) != 0) {
    narration_.violation("guest {} has two pasts: event {} was {:x} at {} ns, then {:x} at {} ns",
                         guest_, entry.place, at->second.token, at->second.now, entry.token,
                         entry.now);
  }
  if ((at != seen_.begin() && std::prev(at)->second.now > entry.now) ||
      (std::next(at) != seen_.end() && std::next(at)->second.now < entry.now)) {
    narration_.violation("the clock of guest {} went back near event {}", guest_, entry.place);
  }
}

bool History::meets_trouble(const Errand& errand) const {
  return std::ranges::any_of(troubles_, [&](const Trouble& trouble) {
    return errand.first_sent < trouble.end &&
           errand.answered.value_or(Instant::max()) > trouble.begin;
  });
}

std::optional<Instant> History::sure_of_delivery(const Errand& errand) const {
  if (errand.is_orphaned) return std::nullopt;
  return errand.acknowledged;
}

void History::note_held(const Errand& errand) const {
  if (!meets_trouble(errand))
    narration_.violation("{:x} got 503 for no reason", errand.order.token);
}

void History::note_reply(Errand& errand, const Response& response, Instant now) {
  const bool is_orphaned = response.status == 502 && meets_trouble(errand);
  if (errand.answered && errand.is_orphaned != is_orphaned) {
    narration_.violation("{:x} got 502, and also another reply", errand.order.token);
  }
  errand.is_orphaned = is_orphaned;
  const bool crashes = errand.order.action == kTallyCrash;
  if (!is_orphaned && response.status != (crashes ? 500 : 200)) {
    narration_.violation("{:x} got status {}", errand.order.token, response.status);
  }
  if (crashes || is_orphaned) {
    errand.answered = errand.answered.value_or(now);
    return;
  }
  const ByteView body = response.body;
  const std::vector<TallyEntry> entries = parse(body);
  if (entries.back().token != errand.order.token) {
    narration_.violation("{:x} got the reply to {:x}", errand.order.token, entries.back().token);
  }
  errand.answered = errand.answered.value_or(now);
  if (forgiven_) return;
  for (const TallyEntry& entry : entries) note_entry(entry);
  if (!errand.reply.empty() && errand.reply != body) {
    narration_.violation("{:x} got two different replies", errand.order.token);
  }
  errand.reply = body;
}

void History::note_call(uint64_t number, ByteView body) {
  if (forgiven_) return;
  note_entry(parse(body).front());
  if (calls_.try_emplace(number, body).first->second != body) {
    narration_.violation("guest {} made two different calls as number {}", guest_, number);
  }
}

const Errand& History::errand_behind(ByteView call) const {
  const uint64_t token = parse(call).front().token;
  const auto found =
      std::ranges::find(errands_, token, [](const Errand& errand) { return errand.order.token; });
  if (found == errands_.end()) narration_.violation("call {:x} has no request behind it", token);
  return *found;
}

void History::check_against(const Errand& last) {
  if (forgiven_) return;
  std::map<uint64_t, const Errand*> undelivered;
  // One that crashed the guest must have left no trace.
  for (const Errand& errand : errands_) {
    if (errand.order.action != kTallyCrash) undelivered[errand.order.token] = &errand;
  }
  std::vector<const Errand*> delivered;
  std::set<uint64_t> calling;
  for (const auto& [number, body] : calls_) calling.insert(parse(body).front().token);

  for (const TallyEntry& entry : parse(last.reply)) {
    if (entry.cause == kTallyCallResult && calling.erase(entry.token) == 0) {
      narration_.violation("guest {} got a result too many, for call {:x}", guest_, entry.token);
    }
    if (entry.cause != kTallyRequest) continue;
    const auto errand = undelivered.extract(entry.token);
    if (!errand) narration_.violation("{:x} was delivered twice, or never sent", entry.token);
    if (errand.mapped()->attempts_not_refused == 0) {
      narration_.violation("{:x} was refused as not saved, and then delivered", entry.token);
    }
    delivered.push_back(errand.mapped());
  }
  for (const auto& [token, errand] : undelivered) {
    if (sure_of_delivery(*errand).value_or(Instant::max()) < last.first_sent) {
      narration_.violation("{:x} was acknowledged and is lost", token);
    }
  }
  check_order(delivered);
  check_upgrades(last);
}

void History::check_upgrades(const Errand& last) {
  auto unseen = upgrades_;
  uint64_t previous = 0;
  for (const TallyEntry& entry : parse(last.reply)) {
    const auto is_fatal = [token = std::exchange(previous, entry.token)](const Errand& errand) {
      return errand.order.token == token && errand.order.action == kTallyDie;
    };
    if (entry.cause == kTallyRestart && std::ranges::none_of(errands_, is_fatal)) {
      narration_.violation("guest {} started again, and had not crashed", guest_);
    }
    if (entry.cause != kTallyUpgrade && entry.cause != kTallyForcedUpgrade) continue;
    if ((entry.cause == kTallyForcedUpgrade) != forced_.contains(entry.token)) {
      narration_.violation(
          "upgrade {:x} lost the guest's memory unforced, or saved it though forced", entry.token);
    }
    const auto told = unseen.extract(last_upgrade_ = entry.token);
    if (!told || told.mapped().stands == false) {
      narration_.violation("upgrade {:x} took over twice, or though it had failed", entry.token);
    }
  }
  for (const auto& [token, told] : unseen) {
    if (told.stands == true && told.when < last.first_sent)
      narration_.violation("upgrade {:x} was confirmed and is lost", token);
  }
}

void History::check_order(const std::vector<const Errand*>& delivered) const {
  const Errand* latest = delivered.front();
  for (const Errand* errand : delivered) {
    if (sure_of_delivery(*errand).value_or(Instant::max()) < latest->first_sent) {
      narration_.violation("{:x} overtook {:x}, which was saved before it was sent",
                           latest->order.token, errand->order.token);
    }
    if (errand->first_sent > latest->first_sent) latest = errand;
  }
}

}  // namespace tercet::sim
