// The threads that run the streams. A stream has a place, which fixes its thread.
#pragma once

#include <future>
#include <map>
#include <thread>

#include "lab/bench/load_stream.h"
#include "platform/loop/event_loop.h"

namespace tercet::bench {

// Any thread may call it.
class Crew {
 public:
  using MakeStream = std::function<std::unique_ptr<LoadStream>(net::EventLoop&)>;

  // `rates` has each place's requests per second, highest first.
  Crew(size_t threads, const std::vector<double>& rates);
  ~Crew();

  // The place must be empty.
  void start(size_t place, MakeStream make);
  std::future<LoadStream::Outcome> finish(size_t place);

 private:
  struct Worker {
    net::EventLoop loop;
    std::map<size_t, std::unique_ptr<LoadStream>> streams;
    double rate = 0;
    std::jthread thread{[this] { loop.run(); }};
  };

  std::vector<Worker> workers_;
  std::vector<Worker*> by_place_;
};

}  // namespace tercet::bench
