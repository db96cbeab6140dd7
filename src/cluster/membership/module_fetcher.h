// Gets a module by its SHA-256 from whichever source gives a sound copy first.
//
// Sources are tried in order. One that is slow is left running while the next is started, so a
// source that is dead, or that dribbles on purpose, costs a failover only a moment.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "cluster/membership/module_download.h"

namespace tercet::cluster {

// Where a controller or an archiver finds the modules of a guest.
std::vector<ModuleSource> module_sources_of(const Assignment& assignment);

class ModuleFetcher {
 public:
  using Done = std::function<void(SharedBytes wasm)>;
  // Asked at the start of a fetch, and again whenever all of its sources have been tried.
  using Locate = std::function<std::vector<ModuleSource>(const std::string& hash, bool is_retry)>;
  // See ModuleRequest. Only hosts need any.
  using Tickets = std::function<std::vector<Bytes>()>;

  ModuleFetcher(
      const Context& context, Locate locate, Tickets tickets = [] { return std::vector<Bytes>(); })
      : context_(context), locate_(std::move(locate)), tickets_(std::move(tickets)) {}

  // Tries for as long as `asker` lives. Only the asker can tell whether it still needs the module,
  // for a guest's log may name one that this node has yet to hear of from etcd.
  void fetch(const std::string& hash, Done done, std::weak_ptr<char> asker);
  // These three are for a fetch that is under way. The sources are the next to be tried.
  void suggest(const std::string& hash, const std::vector<ModuleSource>& sources);
  void supply(const std::string& hash, const Bytes& content);
  size_t bytes_fetched(const std::string& hash) const;

 private:
  struct Fetch {
    std::vector<Done> waiting;
    std::vector<std::weak_ptr<char>> askers;
    std::deque<ModuleSource> untried;
    std::map<ModuleSource, ModuleDownload> downloads;
    RealTime last_started;
    std::unique_ptr<Timer> next_source;
  };

  void on_timer(const std::string& hash);
  void start_next(const std::string& hash);
  void on_chunk(const std::string& hash);
  void on_end(const std::string& hash, const ModuleSource& source,
              const std::optional<SharedBytes>& wasm);

  const Context& context_;
  const Locate locate_;
  const Tickets tickets_;
  std::map<std::string, Fetch> fetches_;
};

}  // namespace tercet::cluster
