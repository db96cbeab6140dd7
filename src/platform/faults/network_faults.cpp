#include "platform/faults/network_faults.h"

#include <algorithm>

namespace tercet::net {
namespace {

// Beyond this the socket is not read, as if the receive window had closed.
constexpr size_t kMaxHeldInbound = 4 << 20;
constexpr size_t kMaxOrphans = 1024;

bool applies(const Fault& fault, const std::string& peer, Direction way) {
  if (fault.direction != Direction::kBoth && fault.direction != way) return false;
  if (std::ranges::find(fault.peers, peer) != fault.peers.end()) return true;
  return peer == Faults::kEtcd ? fault.etcd : fault.peers.empty();
}

}  // namespace

struct StreamEvent {
  enum class Kind { kBytes, kEnd, kError };

  Kind kind;
  Bytes bytes;  // For an error, its reason.
  RealTime due;
};

// What is on its way in one direction. Only the first can leave, so jitter reorders nothing.
struct InFlight {
  Direction way;
  std::list<StreamEvent> held;
  size_t bytes = 0;

  StreamEvent take() {
    StreamEvent event = std::move(held.front());
    held.pop_front();
    bytes -= event.bytes.size();
    return event;
  }
};

// A stream's way through the injected faults. If its owner closes it during a fault it stays
// behind, an orphan, so that the peer hears of the close no sooner than of anything else.
class NetworkFaults::Pipe final : private Stream::Reader {
 public:
  Pipe(NetworkFaults& network_faults, std::string peer)
      : network_faults_(network_faults),
        peer_(std::move(peer)),
        timer_(network_faults.loop_.make_timer([this] { advance(); })) {}

  std::list<Pipe>::iterator place;

  void open(Dial dial) {
    dial_ = std::move(dial);
    dial_unless_cut();
  }

  void open(std::unique_ptr<Stream> stream, Bytes unread = {}) {
    below_ = std::move(stream);
    below_->start(*this);
    if (!unread.empty()) hold(in_, StreamEvent::Kind::kBytes, std::move(unread));
  }

  void start(Reader& reader) { reader_ = &reader; }

  void write(ByteView head, ByteView body) {
    if (below_ && is_clear(out_)) return below_->write(head, body);
    hold(out_, StreamEvent::Kind::kBytes, Bytes(head).append(body));
  }

  bool is_acknowledged() const { return below_ && below_->is_acknowledged(); }

  size_t backlog() const { return out_.bytes + (below_ ? below_->backlog() : 0); }

  void set_reading(bool reading) {
    reading_ = reading;
    schedule();
  }

  void finish() {
    if (below_ && is_clear(out_)) return below_->finish();
    hold(out_, StreamEvent::Kind::kEnd, {});
  }

  void close() {
    if (!below_ || is_clear(out_) || network_faults_.orphans_ >= kMaxOrphans) return erase();
    reader_ = nullptr;
    orphaned_ = true;
    ++network_faults_.orphans_;
    in_ = {Direction::kIn};
    hold(out_, StreamEvent::Kind::kEnd, {});
  }

  void schedule() {
    RealTime next = std::min(next_due(out_), reading_ ? next_due(in_) : RealTime::max());
    if (!below_ && !is_either_way_cut()) next = network_faults_.loop_.now();
    next == RealTime::max() ? timer_->cancel() : timer_->set(next);
    if (below_) below_->set_reading(!orphaned_ && reading_ && in_.bytes < kMaxHeldInbound);
  }

 private:
  void on_bytes(ByteView bytes) override { arrive(StreamEvent::Kind::kBytes, bytes); }
  void on_end() override { arrive(StreamEvent::Kind::kEnd, {}); }
  void on_error(ByteView reason) override { arrive(StreamEvent::Kind::kError, reason); }
  void on_drained() override {
    if (reader_ && out_.bytes == 0) reader_->on_drained();
  }

  void arrive(StreamEvent::Kind kind, ByteView bytes) {
    if (orphaned_) return;
    is_clear(in_) ? deliver(kind, bytes) : hold(in_, kind, Bytes(bytes));
  }

  void deliver(StreamEvent::Kind kind, ByteView bytes) {
    switch (kind) {
      case StreamEvent::Kind::kBytes:
        return reader_->on_bytes(bytes);
      case StreamEvent::Kind::kEnd:
        return reader_->on_end();
      case StreamEvent::Kind::kError:
        return std::exchange(reader_, nullptr)->on_error(bytes);
    }
  }

  void hold(InFlight& in_flight, StreamEvent::Kind kind, Bytes bytes) {
    in_flight.bytes += bytes.size();
    const RealTime due =
        network_faults_.loop_.now() + network_faults_.draw_delay(peer_, in_flight.way);
    in_flight.held.push_back({kind, std::move(bytes), due});
    schedule();
  }

  // Ends with at most one callback, which may destroy this. The timer brings it back for more.
  void advance() {
    const RealTime now = network_faults_.loop_.now();
    dial_unless_cut();
    const bool had_backlog = out_.bytes > 0;
    while (next_due(out_) <= now) {
      const StreamEvent event = out_.take();
      event.kind == StreamEvent::Kind::kBytes ? below_->write(event.bytes) : below_->finish();
    }
    if (orphaned_ && out_.held.empty()) return erase();

    const bool drained = had_backlog && backlog() == 0;
    if (drained || !reading_ || next_due(in_) > now) {
      schedule();
      if (drained) on_drained();
      return;
    }
    const StreamEvent event = in_.take();
    schedule();
    deliver(event.kind, event.bytes);
  }

  void dial_unless_cut() {
    if (!below_ && !is_either_way_cut()) open(std::exchange(dial_, nullptr)());
  }

  bool is_either_way_cut() const {
    return network_faults_.is_cut(peer_, Direction::kIn) ||
           network_faults_.is_cut(peer_, Direction::kOut);
  }

  bool is_clear(const InFlight& in_flight) const {
    return in_flight.held.empty() &&
           std::ranges::none_of(network_faults_.faults_, [&](const Fault& fault) {
             return applies(fault, peer_, in_flight.way);
           });
  }

  RealTime next_due(const InFlight& in_flight) const {
    const bool stuck =
        !below_ || in_flight.held.empty() || network_faults_.is_cut(peer_, in_flight.way);
    return stuck ? RealTime::max() : in_flight.held.front().due;
  }

  void erase() {
    if (orphaned_) --network_faults_.orphans_;
    network_faults_.pipes_.erase(place);
  }

  NetworkFaults& network_faults_;
  const std::string peer_;
  std::unique_ptr<Timer> timer_;
  Dial dial_;
  std::unique_ptr<Stream> below_;
  Reader* reader_ = nullptr;
  InFlight in_{Direction::kIn};
  InFlight out_{Direction::kOut};
  bool reading_ = true;
  bool orphaned_ = false;
};

class NetworkFaults::Handle final : public Stream {
 public:
  explicit Handle(Pipe& pipe) : pipe_(pipe) {}
  ~Handle() override { pipe_.close(); }

  void start(Reader& reader) override { pipe_.start(reader); }
  void write(ByteView head, ByteView body) override { pipe_.write(head, body); }
  size_t backlog() const override { return pipe_.backlog(); }
  bool is_acknowledged() const override { return pipe_.is_acknowledged(); }
  void set_reading(bool reading) override { pipe_.set_reading(reading); }
  void finish() override { pipe_.finish(); }

 private:
  Pipe& pipe_;
};

NetworkFaults::NetworkFaults(Loop& loop) : loop_(loop) {}
NetworkFaults::~NetworkFaults() = default;

void NetworkFaults::set(std::vector<Fault> faults) {
  faults_ = std::move(faults);
  for (Pipe& pipe : pipes_) pipe.schedule();
}

std::unique_ptr<Stream> NetworkFaults::afflict(std::string peer, Dial dial) {
  Pipe& pipe = add_pipe(std::move(peer));
  pipe.open(std::move(dial));
  return std::make_unique<Handle>(pipe);
}

std::unique_ptr<Stream> NetworkFaults::afflict(std::string peer, std::unique_ptr<Stream> accepted,
                                               Bytes unread) {
  Pipe& pipe = add_pipe(std::move(peer));
  pipe.open(std::move(accepted), std::move(unread));
  return std::make_unique<Handle>(pipe);
}

NetworkFaults::Pipe& NetworkFaults::add_pipe(std::string peer) {
  const auto place = pipes_.emplace(pipes_.end(), *this, std::move(peer));
  place->place = place;
  return *place;
}

bool NetworkFaults::is_cut(const std::string& peer, Direction way) const {
  return std::ranges::any_of(faults_, [&](const Fault& fault) {
    return fault.kind == FaultKind::kCut && applies(fault, peer, way);
  });
}

Duration NetworkFaults::draw_delay(const std::string& peer, Direction way) {
  Duration total{};
  for (const Fault& fault : faults_) {
    if (fault.kind == FaultKind::kDelay && applies(fault, peer, way)) {
      total += net::draw_delay(fault, random_);
    }
  }
  return total;
}

Duration draw_delay(const Fault& fault, std::minstd_rand& random) {
  return fault.delay +
         Duration(std::uniform_int_distribution<int64_t>(0, fault.jitter.count())(random));
}

}  // namespace tercet::net
