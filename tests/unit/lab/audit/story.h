// The traces of a faultless run, for a test to doctor.
#pragma once

#include <algorithm>
#include <functional>

#include "lab/audit/audit.h"

namespace tercet::audit {

using namespace trace;

// Batch `n` is sealed at second `n`, and holds one input.
class Story {
 public:
  static constexpr Index kBatches = 40;
  static constexpr Epoch kEpoch{1};
  static constexpr Timing kTiming{.release = ReleaseRule::kAtOnce};

  struct Line {
    std::string node;
    Duration at;
    Event event;
  };

  static Duration sealing(Index batch) { return 1s * batch; }
  static VirtualTime anchor(Index batch) { return VirtualTime(sealing(batch) + Timing{}.delay); }
  static Produced reply(Index batch) {
    return {OutputKind::kReply, input_id(batch, 0), anchor(batch), batch * 31};
  }

  explicit Story(Timing timing = kTiming) {
    std::vector<HostId> seats = {{"a"}, {"b"}, {"c"}};
    seats.resize(timing.seats());
    add("g", 1ms, Seated{kEpoch, timing, seats});
    for (const HostId& seat : seats) add("g", 1ms, Voting{seat, true});
    for (Index batch = 1; batch <= kBatches; ++batch) tell(batch, seats, timing);
  }

  void add(std::string node, Duration at, Event event) {
    lines_.push_back({std::move(node), at, std::move(event)});
  }

  // Applies `change` to the lines of `nodes` that hold an E and concern `batch`.
  template <class E>
  void doctor(std::string_view nodes, Index batch, std::function<void(E&, Duration& at)> change) {
    for (Line& line : lines_) {
      if (matches<E>(line, nodes, batch)) change(std::get<E>(line.event), line.at);
    }
  }
  template <class E>
  void erase(std::string_view nodes, Index batch) {
    std::erase_if(lines_, [&](const Line& line) { return matches<E>(line, nodes, batch); });
  }
  void record_only(const std::string& node, Duration from, Duration until) {
    windows_[node] = {from, until};
  }

  AuditReport audit(AuditOptions options = {}) {
    std::ranges::stable_sort(lines_, {}, &Line::at);
    std::vector<Trace> traces;
    for (const char* node : {"g", "a", "b", "c", "d"}) {
      const auto [from, until] = windows_.try_emplace(node, 0s, 100s).first->second;
      Trace& trace = traces.emplace_back(TraceSource{.node = node}, RealTime(from));
      for (const Line& line : lines_) {
        if (line.node != node || line.at < from || line.at > until) continue;
        trace.add(RealTime(line.at), GuestId{1}, line.event);
      }
      trace.extend(RealTime(until));
    }
    return check(traces, options);
  }

 private:
  template <class E>
  static bool matches(const Line& line, std::string_view nodes, Index batch) {
    return nodes.find(line.node) != nodes.npos && std::holds_alternative<E>(line.event) &&
           line.at / 1s == static_cast<int64_t>(batch);
  }

  void tell(Index batch, const std::vector<HostId>& seats, const Timing& timing) {
    const EntryId id{batch, kEpoch};
    const Duration start = sealing(batch);
    const size_t majority = seats.size() / 2 + 1;
    Decided decided{id, anchor(batch), anchor(batch)};
    add("g", start, Sealed{id, anchor(batch), 1, batch, {}, timing.deadline});
    for (size_t seat = 0; seat < seats.size(); ++seat) {
      const HostId& host = seats[seat];
      add(host.value, start + 1ms, Proposed{id, anchor(batch)});
      add(host.value, start + 3ms, Delivered{id, anchor(batch), batch, {batch + 1, id.epoch}});
      add(host.value, start + 4ms, reply(batch));
      if (seat < majority) add("g", start + 6ms, CopyArrived{host, reply(batch)});
      if (seat < majority || timing.rule == TimingRule::kPaper) {
        decided.proposals.push_back({host, anchor(batch)});
      }
    }
    add("g", start + 2ms, decided);
    add("g", start + 2ms, Acknowledged{id, input_id(batch, 0)});
    const bool held = timing.is_scheduled();
    add("g", held ? start + timing.delay + timing.deadline : start + 6ms, Released{reply(batch)});
  }

  std::vector<Line> lines_;
  std::map<std::string, std::pair<Duration, Duration>> windows_;
};

}  // namespace tercet::audit
