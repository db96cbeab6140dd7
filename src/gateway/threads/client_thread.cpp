#include "gateway/threads/client_thread.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include "common/base/clock.h"

namespace tercet::gateway {
namespace {

// When CPU is short the core thread goes first, since all the others' work passes through it.
constexpr int kNiceness = 5;
constexpr Duration kLoadPeriod = 100ms;

}  // namespace

ClientThread::ClientThread(Surroundings surroundings)
    : routes_(surroundings.routes),
      batcher_(loop_, routes_, channel_,
               {std::move(surroundings.wake_core),
                std::bind_front(&net::Poller::busy_for, &surroundings.core_poller),
                std::bind_front(&net::Poller::set_resting, &loop_.poller())}),
      front_(routes_, std::bind_front(&ClientThread::submit, this),
             std::bind_front(&ClientThread::admits, this), departures_.hold()),
      load_timer_(loop_.make_punctual_timer([this] { measure_load(); })) {
  loop_.poller().keep_bulk_apart();
  const auto pace = [this, &uploads = surroundings.uploads](const Request& head, size_t bytes,
                                                            const http::Responder& client) {
    routes_.refresh();
    return uploads.take(front_.identify(head, client), bytes, loop_.now());
  };
  const auto handle = [this](const Request& request, http::Responder responder) {
    had_request_ = true;
    if (!measured_at_) measure_load();
    routes_.refresh();
    front_.handle(request, std::move(responder));
  };
  server_ = http::Server::share(loop_, surroundings.port,
                                {.tls = std::move(surroundings.tls),
                                 .pace = pace,
                                 .hold = departures_.hold(),
                                 .hold_flights = departures_.hold(Departures::kFlightSpread),
                                 .on_accepted = std::move(surroundings.on_accepted)},
                                handle);
}

ClientThread::~ClientThread() { stop(); }

void ClientThread::start() {
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "clients");
    setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + kNiceness);
    loop_.run();
    loop_.abandon_work();
  });
}

void ClientThread::stop() {
  if (!thread_.joinable()) return;
  loop_.stop();
  thread_.join();
}

void ClientThread::wake() {
  loop_.post([this] { take_answers(); });
}

void ClientThread::start_accepting() {
  loop_.post([this] { server_->set_accepting(true); });
}

void ClientThread::drain(Task drained) {
  loop_.post([this, drained = std::move(drained)] { server_->drain(drained); });
}

bool ClientThread::admits(GuestId guest, const http::Responder& client) {
  using enum AdmissionControl::Choice;
  const AdmissionControl::Caller caller{client.arrival(), loop_.poller().peer_has_ended,
                                        server_->is_nearly_full()};
  const auto choice = batcher_.is_full() ? kRefuse : admission_.choose(guest, caller, loop_.now());
  if (choice == kTake) return true;
  if (choice == kRefuseAndClose) client.wind_down();
  batcher_.note_shed(guest);
  return false;
}

void ClientThread::submit(GuestId guest, const ClientInput& input, Await await, Respond respond,
                          Arrival arrival) {
  if (free_tickets_.empty()) {
    free_tickets_.push_back(waiters_.size());
    waiters_.emplace_back();
  }
  const Ticket ticket = free_tickets_.back();
  free_tickets_.pop_back();
  waiters_[ticket].respond = std::move(respond);
  waiters_[ticket].arrived = arrival.time;
  batcher_.add({guest, ticket, await, arrival}, input, loop_.poller().unready_at);
}

void ClientThread::take_answers() {
  channel_.take(answers_);
  for (TicketedAnswer& given : answers_) {
    Waiter& waiter = waiters_[given.ticket];
    Task write = [this, ticket = given.ticket] { answer(ticket); };
    if (const auto when = given.kept.answer().leave_at) {
      departures_.add(*when, std::move(write));
    } else {
      departures_.add_unscheduled(waiter.arrived, std::move(write));
    }
    waiter.kept = std::move(given.kept);
  }
  answers_.clear();
}

void ClientThread::answer(Ticket ticket) {
  const Waiter waiter = std::exchange(waiters_[ticket], {});
  free_tickets_.push_back(ticket);
  waiter.respond(waiter.kept.answer());
}

void ClientThread::measure_load() {
  const RealTime now = loop_.now();
  const Duration before = std::exchange(cpu_time_, thread_cpu_time());
  const bool goes_on = std::exchange(had_request_, false);
  is_busy_ = goes_on && measured_at_ && 2 * (cpu_time_ - before) > now - *measured_at_;
  queue_ = goes_on ? loop_.poller().queue().longest_wait(now) : 0ns;
  admission_.tidy(now);
  // Each time, since another thread may have said otherwise.
  const bool is_crowded = goes_on && admission_.is_crowded(now);
  if (std::exchange(is_crowded_, is_crowded) || is_crowded) server_->set_crowded(is_crowded);
  measured_at_ = goes_on ? std::optional(now) : std::nullopt;
  if (goes_on) load_timer_->set(now + kLoadPeriod);
}

}  // namespace tercet::gateway
