// In format 3, each event that a guest was given began a random stream of its own, and a backup
// held the seeds of unfinished work. Nothing computes with them now. These are only their
// encodings: backups of that format have them, and later states and backups keep empty places for
// them.
#pragma once

#include <optional>
#include <vector>

#include "common/base/hash.h"
#include "common/base/time.h"

namespace tercet::replica::format3 {

struct Seed {
  Digest first, second;

  TERCET_FIELDS(first, second)
};

struct EventStream {
  std::optional<Seed> seed;  // Set only for work that came with a backup.
  uint64_t request = 0, draws = 0, calls = 0;

  TERCET_FIELDS(seed, request, draws, calls)
};

struct OpenCall {
  uint64_t number = 0;
  Seed seed;

  TERCET_FIELDS(number, seed)
};

struct InterruptedCall {
  OpenCall call;
  std::optional<uint64_t> likeness;
  bool has_ended = false;

  TERCET_FIELDS(call, likeness, has_ended)
};

struct TimerWork {
  struct Count {
    uint64_t content = 0;
    uint32_t calls = 0;

    TERCET_FIELDS(content, calls)
  };
  struct Draws {
    std::optional<Seed> deed;
    uint64_t left = 0;

    TERCET_FIELDS(deed, left)
  };
  struct Site {
    uint64_t hash = 0;
    VirtualTime wasted_until;

    TERCET_FIELDS(hash, wasted_until)
  };
  struct Step {
    uint64_t place = 0;
    bool is_call = false, is_of_timer = false;
    std::optional<uint64_t> content;
    bool is_dated = false;

    TERCET_FIELDS(place, is_call, is_of_timer, content, is_dated)
  };
  enum class Source : uint8_t { kOwn, kBackup, kNone };

  Source source = Source::kOwn;
  std::optional<Seed> secret;
  std::vector<Count> counts;
  std::optional<VirtualTime> due;
  bool is_in_hand = false, has_timed_out = false, has_output = false;
  std::optional<Draws> draws;
  std::vector<uint64_t> calls;
  std::vector<Site> wasteful;
  std::vector<Step> forecast;
  uint32_t head_start = 0;

  TERCET_FIELDS(source, secret, counts, due, is_in_hand, has_timed_out, has_output, draws, calls,
                wasteful, forecast, head_start)
};

// In a replica's state.
struct Streams {
  struct Heritage {
    VirtualTime ends_at;
    bool is_in_hand = false;
    std::vector<uint64_t> calls;
    std::vector<InterruptedCall> interrupted;

    TERCET_FIELDS(ends_at, is_in_hand, calls, interrupted)
  };

  EventStream current;
  std::vector<OpenCall> calls;
  uint64_t requests = 0;
  std::vector<Seed> inherited;
  std::optional<VirtualTime> inherits_until;
  bool awaits_first_input = false;
  std::optional<Heritage> heritage;
  TimerWork timers;

  TERCET_FIELDS(current, calls, requests, inherited, inherits_until, awaits_first_input, heritage,
                timers)
};

// In a backup. Later formats set only the open calls' numbers.
struct ExportedStreams {
  Seed seed;
  uint64_t draws = 0, calls = 0;
  std::vector<OpenCall> open_calls;
  std::vector<Seed> waiting;

  std::vector<uint64_t> call_numbers() const {
    std::vector<uint64_t> numbers;
    for (const OpenCall& call : open_calls) numbers.push_back(call.number);
    return numbers;
  }

  TERCET_FIELDS(seed, draws, calls, open_calls, waiting)
};

}  // namespace tercet::replica::format3
