// Where behaviour differs between formats, code asks one of these questions, and does not compare
// formats itself. When nothing can give a question's "no" any more, it goes, with the code behind
// that.
#pragma once

#include "common/base/format.h"

namespace tercet::format_rules {

// True of the format `first`, and of all later ones.
struct Rule {
  Format first;

  constexpr bool operator()(Format format) const { return format >= first; }
};

// A replica's state can be of this format.
constexpr Rule runs{kOldestFormat};

// Asked of entries, and of reports on them. A log's first entry is of Format::kFirst, and a log may
// still have entries of any format from before its snapshot.

// An entry's MAC withstands an epoch that is given out twice.
constexpr Rule conceals_entry_tags{Format::kThird};
constexpr Rule parks_batches{Format::kThird};
constexpr Rule reports_acknowledgements{Format::kThird};
// Entries say when outputs were held, and a guest with an open call does not count that time.
constexpr Rule marks_held_spans{Format::kFourth};
// Entries carry the debt of the LeakMeter.
constexpr Rule logs_leak_debt{Format::kFourth};
// Entries bring a guest's RandomStream fresh entropy.
constexpr Rule reseeds{Format::kFifth};

// Asked of a guest's settings, which keep the format of its deployment or its last upgrade.

constexpr Rule charges_random_bytes_in_full{Format::kSecond};

// A branch pays for the values that it moves.
constexpr Rule charges_for_moves{Format::kThird};
// A reply may have Idempotent-Replayed.
constexpr Rule allows_replayed_header{Format::kThird};
// A process remembers that its server has blocked for a request.
constexpr Rule remembers_blocking{Format::kThird};
// A server that only polls its sockets loses no result of a call by that.
constexpr Rule keeps_results_for_polls{Format::kThird};
// A server that has read one byte of a request, and closes its connection, is given it again.
constexpr Rule redelivers_barely_read_requests{Format::kThird};
// A spec keeps the origins that its upgrades took away.
constexpr Rule keeps_former_origins{Format::kThird};

// A server keeps as many events as it may have calls open.
constexpr Rule holds_requests_near_limits{Format::kFourth};
// A server has more connections the more memory it has, and a call on one costs the same however
// many are open.
constexpr Rule scales_connections{Format::kFourth};
// They have CallSettings and secrets, and can name classes of origins and the tenant's other
// guests.
constexpr Rule has_partner_settings{Format::kFourth};
// A body may pass 1 MiB: see large_body.h.
constexpr Rule allows_large_bodies{Format::kFourth};
// An input may be a FileOrder.
constexpr Rule takes_file_orders{Format::kFourth};
// They have ArchiveSettings. A backup of such a format can be that of `tercet stop --backup`.
constexpr Rule has_archive{Format::kFourth};
// A guest's store merges sparse pages, counts its free ones, and keeps a reserve.
constexpr Rule manages_store_space{Format::kFourth};
// A program that starts under such settings has a CacheModel of 1,024 pages.
constexpr Rule has_wide_cache{Format::kFourth};
// A savepoint serves for 4 ms of work, and not for one.
constexpr Rule has_long_savepoints{Format::kFourth};
// A store has timers and an outbox.
constexpr Rule has_agenda{Format::kFourth};
// In format 6 it has stored calls too, a reply can await a key, and a webhook that still waits can
// be discarded or sent at once.
constexpr Rule has_stored_calls{Format::kSixth};
// An old program may finish its requests beside the new one.
constexpr Rule drains_old_programs{Format::kFourth};

// A webhook is delivered by a 2xx whose body could not be read.
constexpr Rule judges_webhooks_by_heads{Format::kFifth};
// A program's host calls tell an upgrade of the work that follows a reply.
constexpr Rule upgrades_without_guessing{Format::kFifth};
// A guest whose memory stays full is restarted.
constexpr Rule restarts_exhausted_guests{Format::kFifth};
// See files/format5_last_room.h, timer_order.h and process/webhook.h.
constexpr Rule manages_last_room{Format::kFifth};
constexpr Rule orders_overdue_timers{Format::kFifth};
constexpr Rule checks_webhook_origins{Format::kFifth};
// No file grows past the quota within its last extent.
constexpr Rule bounds_last_extents{Format::kFifth};

// What format 6 added for tenants.

// The 422 for a key that was used with another request says that the first one stands.
constexpr Rule warns_of_reused_keys{Format::kSixth};
// A store overwrites what a commit frees. It goes by the format of the guest's settings.
constexpr Rule erases_freed_bytes{Format::kSixth};
// A store numbers its commits, so that its guest can have a feed. Likewise.
constexpr Rule has_feeds{Format::kSixth};
// Each attempt of a webhook has Webhook-Id, and takes a new idempotency key after a failure that
// was replayed. It goes by the settings too.
constexpr Rule renews_webhook_keys{Format::kSixth};
// A program that starts under such settings can open /dev/urandom: see process/file_calls.h.
constexpr Rule has_random_devices{Format::kSixth};
// Under such settings a program's calls can nest more deeply: see guest/binary/limits.h.
constexpr Rule has_deep_stacks{Format::kSixth};
// An upgrade to such settings starts no program that would ignore TZ: see lifecycle/time_zone.h.
constexpr Rule checks_time_zones{Format::kSixth};

// The room for ordinary keys grows with use: see key_room.h. It goes by the format of the state.
constexpr Rule grows_key_room{Format::kSixth};

// To spin on a clock that stands is no long work: see guest/work/long_work_clock.h. Likewise.
constexpr Rule excuses_spins_on_held_clocks{Format::kSixth};

// Memory goes only at rest, and a booking waits for room: see guest/lifecycle/unrest.h. The files
// named format5_* in src/guest serve its "no", as does all that asks Process::guesses().
constexpr Rule awaits_rest{Format::kSixth};

}  // namespace tercet::format_rules
