// Switches a node's trace on and off, and hands it out. A marker file says that it is on, so that
// a node which is killed in the middle of an audited run goes on recording when it is back.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "cluster/api/requests.h"
#include "node/core/node.h"
#include "platform/trace/file_sink.h"

namespace tercet::node {

class Recording {
 public:
  using Attach = std::function<void(trace::Sink*)>;

  // Adds its routes to the node's admin port. Whatever `attach` refers to must outlive it.
  Recording(Node& node, Attach attach);
  ~Recording() { attach_(nullptr); }

 private:
  Result<> resume();
  Result<> start(const api::Sample& sample);
  void stop(bool discard, Task stopped);
  void send_piece(const Exchange& exchange);

  Node& node_;
  const Attach attach_;
  const std::filesystem::path file_;
  const std::filesystem::path marker_;
  std::shared_ptr<trace::FileSink> sink_;
};

}  // namespace tercet::node
