// Real etcd members on loopback, for one test.
#pragma once

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <vector>

#include "platform/net/acceptor.h"
#include "platform/tls/credentials.h"
#include "support/loop_test.h"
#include "support/temporary_folder.h"

namespace tercet::etcd {

class EtcdCluster {
 public:
  EtcdCluster(net::EventLoop& loop, size_t size, bool secure) {
    if (secure) credentials = *net::issue_certificate(folder_.path(), "etcd", {own_host()});
    const std::vector<Address> addresses = free_addresses(loop, 2 * size);
    std::vector<std::string> peers;
    for (size_t member = 0; member < size; ++member) {
      endpoints.push_back((secure ? "https://" : "http://") + addresses[member]);
      peers.push_back(fmt::format("m{}=http://{}", member, addresses[size + member]));
    }
    for (size_t member = 0; member < size; ++member) {
      std::string command = fmt::format(
          "exec etcd --name m{0} --data-dir {1}/m{0} --listen-client-urls {2} "
          "--advertise-client-urls {2} --listen-peer-urls http://{3} "
          "--initial-advertise-peer-urls http://{3} --initial-cluster {4} "
          "--heartbeat-interval 50 --election-timeout 500 2>{1}/m{0}.log",
          member, folder_.path().string(), endpoints[member], addresses[size + member],
          fmt::join(peers, ","));
      if (secure) {
        command +=
            fmt::format(" --client-cert-auth --trusted-ca-file {} --cert-file {} --key-file {}",
                        credentials.authority.string(), credentials.certificate.string(),
                        credentials.key.string());
      }
      members_.push_back(spawn(command));
    }
  }

  ~EtcdCluster() {
    for (const pid_t member : members_) {
      kill(member, SIGKILL);
      waitpid(member, nullptr, 0);
    }
  }

  void signal(size_t member, int signal) const { kill(members_[member], signal); }

  std::vector<std::string> endpoints;
  net::TlsFiles credentials;

 private:
  // A loopback address of this process alone, so that no other takes a port before etcd binds it.
  static std::string own_host() {
    const pid_t id = getpid();
    return fmt::format("127.{}.{}.{}", 64 + (id >> 16), (id >> 8) & 255, id & 255);
  }

  static std::vector<Address> free_addresses(net::EventLoop& loop, size_t count) {
    std::vector<std::unique_ptr<net::Acceptor>> held;
    std::vector<Address> addresses;
    while (addresses.size() < count) {
      held.push_back(*net::Acceptor::open(loop, own_host() + ":0", {}, nullptr));
      addresses.push_back(held.back()->address());
    }
    return addresses;
  }

  static pid_t spawn(const std::string& command) {
    const pid_t child = fork();
    TERCET_CHECK(child >= 0);
    if (child > 0) return child;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    execl("/bin/sh", "sh", "-c", command.c_str(), nullptr);
    _exit(127);
  }

  test::TemporaryFolder folder_;
  std::vector<pid_t> members_;
};

}  // namespace tercet::etcd
