// The instances of one script, linked to each other by name.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "guest/wasm/linkage.h"

namespace tercet::wasm::spec {

struct Member {
  Module module;
  std::shared_ptr<memory::PagedMemory> memory;
  std::optional<uint32_t> memory_maximum;
  std::optional<Instance> instance;
  Linkage offer;
};

class World {
 public:
  // Links, initializes and starts. An error opens with the specification's words for it.
  Result<Member*> add(const Module& module);
  void publish(const std::string& name, Member& member) { published_[name] = &member; }

  // An error is a trap.
  Result<std::vector<Value>> call(Reference function, std::vector<Value> arguments);

 private:
  Result<> link(const Import& import, Member& importer, Linkage& linkage) const;

  std::deque<Member> members_;
  std::map<std::string, Member*> published_;
};

}  // namespace tercet::wasm::spec
