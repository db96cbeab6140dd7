#include "lab/bench/crew.h"

#include <algorithm>

namespace tercet::bench {

Crew::Crew(size_t threads, const std::vector<double>& rates) : workers_(threads) {
  for (const double rate : rates) {
    Worker& idlest = *std::ranges::min_element(workers_, {}, &Worker::rate);
    idlest.rate += rate;
    by_place_.push_back(&idlest);
  }
}

Crew::~Crew() {
  for (Worker& worker : workers_) {
    worker.loop.post([&worker] {
      worker.streams.clear();
      worker.loop.stop();
    });
  }
}

void Crew::start(size_t place, MakeStream make) {
  Worker& worker = *by_place_[place];
  worker.loop.post(
      [&worker, place, make = std::move(make)] { worker.streams[place] = make(worker.loop); });
}

std::future<LoadStream::Outcome> Crew::finish(size_t place) {
  Worker& worker = *by_place_[place];
  const auto promise = std::make_shared<std::promise<LoadStream::Outcome>>();
  auto future = promise->get_future();
  worker.loop.post([&worker, place, promise] {
    worker.streams.at(place)->finish([&worker, place, promise](LoadStream::Outcome outcome) {
      worker.streams.erase(place);
      promise->set_value(std::move(outcome));
    });
  });
  return future;
}

}  // namespace tercet::bench
