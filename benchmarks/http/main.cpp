// What HTTP alone costs a gateway: the real server and front, with a stand-in gateway that answers
// at each tick, under open-loop load from the real client. Every reply is checked.
#include <CLI/CLI.hpp>
#include <atomic>
#include <ctime>
#include <random>
#include <thread>

#include "common/base/check.h"
#include "gateway/front/front.h"
#include "platform/http/client.h"
#include "platform/tls/credentials.h"

namespace tercet {
namespace {

constexpr size_t kEchoed = 40;

struct Settings {
  double rate = 40'000;
  double seconds = 5;
  unsigned threads = 2;
  bool refuse = false;
  std::string tls_folder;
};

double thread_cpu_seconds() {
  timespec used;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return used.tv_sec + used.tv_nsec / 1e9;
}

class EchoGateway final : public front::Directory {
 public:
  EchoGateway(Loop& loop, bool refuse) : loop_(loop), refuse_(refuse) {}

  Location locate(ByteView) const override { return Here{&spec_}; }

  void submit(GuestId, const ClientInput& input, gateway::Await, gateway::Respond respond,
              Arrival) {
    if (refuse_) return respond({.verdict = gateway::Verdict::kRateLimited, .reason = "Too many"});
    if (waiting_.empty()) tick_->set(round_up(loop_.now(), spec_.timing.tick));
    waiting_.emplace_back(input.request.body.substr(0, kEchoed), std::move(respond));
  }

 private:
  void answer_all() {
    for (const auto& [body, respond] : waiting_) {
      respond(
          {gateway::Verdict::kReplied, {false, {200, "Content-Type: application/json\r\n", body}}});
    }
    waiting_.clear();
  }

  Loop& loop_;
  const bool refuse_;
  const GuestSpec spec_;
  std::vector<std::pair<Bytes, gateway::Respond>> waiting_;
  std::unique_ptr<Timer> tick_ = loop_.make_timer([this] { answer_all(); });
};

// Returns the CPU time that it took.
double generate_load(const Settings& settings, const std::string& url,
                     std::shared_ptr<net::Tls> tls) {
  net::EventLoop loop;
  http::Client client(loop, {.tls = tls, .connections = 256});
  std::mt19937_64 random(std::random_device{}());
  std::exponential_distribution<> gap(settings.rate / settings.threads / 1e9);
  size_t unsent = settings.rate * settings.seconds / settings.threads;
  size_t unanswered = unsent;

  const auto send_one = [&] {
    const Bytes body = fmt::format("{:<500}", random());
    const Bytes headers =
        fmt::format("Content-Type: application/json\r\nIdempotency-Key: {:036x}\r\n", random());
    client.send({"POST", url, headers, body}, 30s,
                [&, echo = body.substr(0, kEchoed)](const auto& response) {
                  TERCET_CHECK(response && (settings.refuse ? response->status == 429
                                                            : response->body == echo));
                  if (--unanswered == 0) loop.stop();
                });
  };
  RealTime next = loop.now();
  std::unique_ptr<Timer> pace;
  pace = loop.make_timer([&] {
    for (; unsent > 0 && next <= loop.now(); next += Duration(std::llround(gap(random)))) {
      --unsent;
      send_one();
    }
    if (unsent > 0) pace->set(next);
  });
  pace->set(next);
  loop.run();
  return thread_cpu_seconds();
}

void measure(const Settings& settings) {
  std::shared_ptr<net::Tls> server_tls, client_tls;
  if (!settings.tls_folder.empty()) {
    const net::TlsFiles files =
        net::issue_certificate(settings.tls_folder, "bench", {"127.0.0.1"}).value();
    server_tls = net::Tls::for_server({{}, files.certificate, files.key}).value();
    client_tls = net::Tls::for_client({files.authority}).value();
  }

  net::EventLoop loop;
  EchoGateway gateway(loop, settings.refuse);
  front::Front front(gateway, std::bind_front(&EchoGateway::submit, &gateway));
  const auto server = http::Server::listen(loop, "127.0.0.1:0", {.tls = server_tls},
                                           std::bind_front(&front::Front::handle, &front))
                          .value();
  const std::string url =
      fmt::format("http{}://{}/g/shop/transfer", client_tls ? "s" : "", server->address());

  const RealTime start = loop.now();
  std::atomic<double> client_cpu = 0;
  std::atomic<unsigned> running = settings.threads;
  std::vector<std::jthread> clients;
  while (clients.size() < settings.threads) {
    clients.emplace_back([&] {
      client_cpu += generate_load(settings, url, client_tls);
      if (--running == 0) loop.stop();
    });
  }
  loop.run();

  const double requests = server->counters().requests;
  fmt::print("{:.0f} requests/s; CPU per request: server {:.2f} us, client {:.2f} us\n",
             requests / to_seconds(loop.now() - start), thread_cpu_seconds() / requests * 1e6,
             client_cpu / requests * 1e6);
}

}  // namespace
}  // namespace tercet

int main(int count, char** arguments) {
  tercet::Settings settings;
  CLI::App app("CPU per request of the HTTP server and client");
  app.add_option("--rate", settings.rate, "Requests per second, in all");
  app.add_option("--seconds", settings.seconds);
  app.add_option("--threads", settings.threads, "Client threads");
  app.add_flag("--refuse", settings.refuse, "Answer every request with 429");
  app.add_option("--tls", settings.tls_folder, "Use TLS, with credentials made in this folder");
  CLI11_PARSE(app, count, arguments);
  tercet::measure(settings);
}
