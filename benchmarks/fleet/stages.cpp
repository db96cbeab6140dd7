// Prints a line of CSV for each reply in the traces that `tercet audit --save` kept: how many
// milliseconds each stage took, from the tick that sealed the request to the reply's release.
//
// A reply waits for the second of its hosts, so the stages on a host are that host's. Machines'
// clocks differ by more than a trip takes. So each host's clock is set by the quickest trip that it
// was seen to have, which counts as no time on the way out, and twice on the way back.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "common/base/files.h"
#include "platform/trace/format.h"

namespace tercet {
namespace {

using Times = std::map<uint64_t, RealTime>;  // By batch, or by request.

// What one node did for one guest, by its own clock.
struct NodeTimes {
  Times tick, sealed, copies_read, released;  // A gateway's.
  Times delivered, logged, produced;          // A host's.
  std::map<uint64_t, size_t> copies;

  void add(RealTime at, const trace::Sealed& event) {
    tick.emplace(event.batch.index, at - event.after_tick);
    sealed.emplace(event.batch.index, at);
  }
  void add(RealTime at, const trace::CopyArrived& event) {
    if (is_reply(event.copy) && ++copies[event.copy.id] == 2) copies_read[event.copy.id] = at;
  }
  void add(RealTime at, const trace::Released& event) {
    if (is_reply(event.output)) released.emplace(event.output.id, at);
  }
  void add(RealTime at, const trace::Delivered& event) { delivered.emplace(event.batch.index, at); }
  void add(RealTime at, const trace::Logged& event) { logged.emplace(event.batch.index, at); }
  void add(RealTime at, const trace::Produced& event) {
    if (is_reply(event)) produced.emplace(event.id, at);
  }
  void add(RealTime, const auto&) {}

  static bool is_reply(const trace::Produced& output) { return output.kind == OutputKind::kReply; }
};

using Nodes = std::map<std::string, NodeTimes>;

// One host's work on one request, since its batch was sealed.
struct HostPart {
  Duration ready;  // Both produced and logged.
  Duration delivered;
  Duration produced;
  std::string host;

  auto operator<=>(const HostPart&) const = default;
};

std::map<std::string, Duration> clock_offsets(const NodeTimes& gateway, const Nodes& nodes) {
  std::map<std::string, Duration> offsets;
  for (const auto& [name, host] : nodes) {
    for (const auto& [batch, at] : host.delivered) {
      if (!gateway.sealed.contains(batch)) continue;
      const Duration trip = at - gateway.sealed.at(batch);
      Duration& least = offsets.emplace(name, trip).first->second;
      least = std::min(least, trip);
    }
  }
  return offsets;
}

void print_replies(GuestId guest, const std::string& name, const Nodes& nodes) {
  const NodeTimes& gateway = nodes.at(name);
  const auto offsets = clock_offsets(gateway, nodes);
  for (const auto& [request, released] : gateway.released) {
    const Index batch = batch_of(request);
    if (!gateway.sealed.contains(batch) || !gateway.copies_read.contains(request)) continue;
    const RealTime sealed = gateway.sealed.at(batch);
    std::set<HostPart> parts;
    for (const auto& [host_name, offset] : offsets) {
      const NodeTimes& host = nodes.at(host_name);
      if (!host.delivered.contains(batch) || !host.logged.contains(batch)) continue;
      if (!host.produced.contains(request)) continue;
      const RealTime zero = sealed + offset;
      const RealTime produced = host.produced.at(request);
      parts.insert({std::max(produced, host.logged.at(batch)) - zero,
                    host.delivered.at(batch) - zero, produced - zero, host_name});
    }
    if (parts.size() < 2) continue;
    const HostPart& second = *std::next(parts.begin());
    const RealTime read = gateway.copies_read.at(request);
    fmt::print("{},{},{}", guest.value, name, second.host);
    for (const Duration stage :
         {sealed - gateway.tick.at(batch), second.delivered, second.produced - second.delivered,
          second.ready - second.produced, read - sealed - second.ready, released - read}) {
      fmt::print(",{:.3f}", to_milliseconds(stage));
    }
    fmt::print("\n");
  }
}

Result<> print_stages(const std::vector<std::string>& files) {
  trace::TraceFileContents reading;
  for (const std::string& file : files) {
    const Result<Bytes> contents = read_file(file);
    TERCET_TRY(contents);
    trace::read_blocks(*contents, reading);
  }
  std::map<GuestId, Nodes> guests;
  for (const trace::Trace& trace : reading.traces) {
    for (const GuestId guest : trace.guests()) {
      NodeTimes& node = guests[guest][trace.source().node];
      for (const trace::Stamped& stamped : trace.events_of(guest)) {
        std::visit([&](const auto& event) { node.add(stamped.at, event); }, stamped.event);
      }
    }
  }
  fmt::print("guest,gateway,host,sealing,reaching the replica,running,syncing,returning,held\n");
  for (const auto& [guest, nodes] : guests) {
    for (const auto& [name, node] : nodes) print_replies(guest, name, nodes);
  }
  return {};
}

}  // namespace
}  // namespace tercet

int main(int count, char** words) {
  const tercet::Result<> printed = tercet::print_stages({words + 1, words + count});
  if (!printed) fmt::print(stderr, "{}\n", printed.error().message);
  return printed ? 0 : 1;
}
