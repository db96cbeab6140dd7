// A recorded log: all that one replica of release 0.3.0 was given, and the hashes that it had.
//
// `record` compiles this folder against that release too, so the encoding here must not change.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "common/base/codec.h"
#include "common/base/result.h"
#include "common/model/clock_setting.h"
#include "common/model/held_span.h"
#include "common/model/snapshot.h"
#include "common/spec/spec.h"

namespace tercet::recorded {

// A log's first step is one of these two. `program` names a file in the folder of modules.
struct Start {
  GuestSpec spec;
  std::string program;
  Bytes origin;
  TERCET_FIELDS(spec, program, origin)
};
struct StartFromSnapshot {
  GuestSpec spec;
  std::string program;
  std::vector<Delta> deltas;
  Digest hash;
  TERCET_FIELDS(spec, program, deltas, hash)
};

// Each of these is one call of replica::Replica.
struct Provide {
  std::string module;
  std::string program;
  TERCET_FIELDS(module, program)
};
struct Deliver {
  Index batch = 0;
  VirtualTime time;
  SharedBytes inputs;
  TERCET_FIELDS(batch, time, inputs)
};
struct Park {
  Index batch = 0;
  VirtualTime time;
  SharedBytes inputs;
  TERCET_FIELDS(batch, time, inputs)
};
struct Recall {
  VirtualTime time;
  TERCET_FIELDS(time)
};
struct RunTo {
  VirtualTime horizon;
  TERCET_FIELDS(horizon)
};
struct SkipTo {
  VirtualTime time;
  TERCET_FIELDS(time)
};
struct SetClocks {
  ClockSetting clocks;
  VirtualTime time;
  TERCET_FIELDS(clocks, time)
};
struct Reseed {
  Digest entropy;
  TERCET_FIELDS(entropy)
};
struct RaiseFormat {
  Format format = Format::kFifth;
  TERCET_FIELDS(format)
};
struct OrderUpgrade {
  Upgrade order;
  VirtualTime time;
  TERCET_FIELDS(order, time)
};

// The first bytes of three hashes, in hex. Seats of two releases vote on each of the three.
struct Hashes {
  std::string state;
  std::string outputs;  // All so far, and those that a new gateway would be sent again.
  std::string backup;   // Empty if none was made.

  bool operator==(const Hashes&) const = default;
  TERCET_FIELDS(state, outputs, backup)
};

using Action = std::variant<Start, StartFromSnapshot, Provide, Deliver, Park, Recall, RunTo, SkipTo,
                            HeldSpan, SetClocks, Reseed, RaiseFormat, OrderUpgrade, Hashes>;

// A file is a run of these.
struct Step {
  Format format = Format::kFifth;
  Action action;
  TERCET_FIELDS(format, action)
};

inline Bytes encode_step(Action action) { return encode(Step{.action = std::move(action)}); }

inline Result<std::vector<Action>> decode_log(ByteView file) {
  std::vector<Action> log;
  Decoder decoder(file);
  while (!decoder.at_end()) log.push_back(decoder.take<Step>().action);
  if (!decoder.ok()) return fail("the log is malformed at step {}", log.size());
  return log;
}

}  // namespace tercet::recorded
