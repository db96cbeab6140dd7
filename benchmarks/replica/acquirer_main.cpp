// What a payment of the example acquirer costs one replica, with its partners played in virtual
// time. It checks every reply, and counts charges and webhooks. Counts repeat exactly.
//
//   ninja -C build acquirer_benchmark
//   build/benchmarks/replica/acquirer_benchmark build/languages/acquirer-go.wasm --listen
#include <absl/strings/escaping.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <fstream>
#include <map>
#include <random>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/files.h"
#include "guest/compiler/compiler.h"
#include "guest/crypto/p256.h"
#include "guest/replica/replica.h"
#include "shop.h"

namespace tercet::benchmark {
namespace {

constexpr Duration kTick = 8ms;
constexpr WallTime kBorn{1'800'000'000s};

struct AcquirerOptions {
  std::string module;
  bool listen = false;
  bool machine_code = false;
  bool fresh_tokens = false;
  uint32_t mips = kMipsPerCore;
  int64_t rate = 200;
  int64_t seconds = 4;
  std::vector<std::string> env;
  std::string stacks;
};

// Signs the merchants' tokens.
class TokenIssuer {
 public:
  std::string public_pem() const {
    const Bytes printed = crypto::p256_public_key(key()).value();
    const auto point = crypto::AsymmetricKey::parse(printed).value();
    const Bytes der =
        absl::HexStringToBytes("3059301306072a8648ce3d020106082a8648ce3d03010703420004") +
        Bytes(point.x) + Bytes(point.y);
    return fmt::format("-----BEGIN PUBLIC KEY-----\n{}\n-----END PUBLIC KEY-----\n",
                       absl::Base64Escape(der));
  }
  // Each `serial` gives another token.
  std::string token(int64_t merchant, int64_t serial) const {
    const std::string text = absl::WebSafeBase64Escape(R"({"alg":"ES256","typ":"JWT"})") + "." +
                             absl::WebSafeBase64Escape(
                                 fmt::format(R"({{"sub":"merchant-{}","aud":"payments","exp":{}}})",
                                             merchant, 1'900'000'000 + serial));
    const crypto::HashFunction& sha256 = *crypto::find_hash(256);
    return text + "." +
           absl::WebSafeBase64Escape(crypto::sign_p256(key(), sha256, sha256(text)).value());
  }

 private:
  crypto::AsymmetricKey key() const {
    return {.kind = crypto::KeyKind::kP256Private, .d = secret_};
  }

  Bytes secret_ = Bytes(crypto::kCurveSize, 'k');
};

GuestSpec acquirer_spec(const AcquirerOptions& options, const TokenIssuer& tokens) {
  GuestSpec spec{.format = Format{known_formats().newest}, .name = "acquirer", .seed = "1"};
  spec.born = kBorn;
  spec.mips = options.mips;
  spec.listen = options.listen;
  spec.restart_on_crash = true;
  spec.env = options.env;
  spec.env.insert(spec.env.end(), {"GOGC=400", "GOMEMLIMIT=96MiB", "FRAUD_URL=http://fraud.tercet/",
                                   "ISSUER_URL=https://issuer.example/charges",
                                   "WEBHOOKS_URL=https://merchants.example/webhooks/"});
  spec.secrets.value = {{GuestSecret::Kind::kForProgram, "token-key", tokens.public_pem()},
                        {GuestSecret::Kind::kForProgram, "card-key", Bytes(64, 'a')},
                        {GuestSecret::Kind::kForProgram, "webhook-key", Bytes(64, 'b')}};
  return spec;
}

// The merchants, the fraud guest and the issuer.
class AcquirersWorld {
 public:
  struct Tally {
    int64_t replies = 0, wrong = 0, charges = 0, webhooks = 0;
    std::vector<Duration> latencies;
  };

  AcquirersWorld(const AcquirerOptions& options, const TokenIssuer& tokens, VirtualTime began)
      : options_(options), tokens_(tokens), began_(began) {}

  // Requests and results are mixed by when they came.
  Bytes batch(Index index, VirtualTime now) {
    Bytes inputs;
    for (size_t place = 0;; ++place) {
      const VirtualTime next_payment = began_ + Duration(1s) * sent_ / options_.rate;
      if (!results_.empty() && results_.begin()->first <= std::min(now, next_payment)) {
        inputs += results_.extract(results_.begin()).mapped();
      } else if (next_payment <= now) {
        inputs += payment(now);
        open_[input_id(index, place)] = now;
      } else {
        return inputs;
      }
    }
  }

  void take(const Output& output) {
    if (output.kind == OutputKind::kReply) {
      const Response reply = decode<Reply>(output.payload.view()).value().response;
      ++tally.replies;
      tally.wrong += reply.status != 200 || !reply.body.ends_with(R"("approved"})");
      tally.latencies.push_back(output.at - open_.extract(output.id).mapped());
    } else if (output.kind == OutputKind::kCall) {
      answer(output);
    } else if (output.kind == OutputKind::kLog) {
      fmt::print(stderr, "{}", output.payload.view());
    }
  }

  Tally tally;

 private:
  // A few of a thousand merchants send most payments.
  Bytes payment(VirtualTime now) {
    const auto merchant =
        static_cast<int64_t>(std::pow(1000, std::generate_canonical<double, 53>(random_)));
    std::string& token = merchants_tokens_[merchant];
    if (token.empty() || options_.fresh_tokens) token = tokens_.token(merchant, sent_);
    const int64_t stamp = (kBorn.time_since_epoch() + now.time_since_epoch()) / 1ms;
    const uint64_t drawn = random_();
    const Bytes key = fmt::format("{:08x}-{:04x}-7{:03x}-8000-{:012x}", stamp >> 16, stamp & 0xffff,
                                  drawn & 0xfff, drawn >> 16);
    const Bytes headers = fmt::format(
        "Content-Type: application/json\r\nIdempotency-Key: {}\r\nAuthorization: Bearer {}\r\n",
        key, token);
    const Bytes body = fmt::format(R"({{"order":"{}","card":"{}","amount":{}}})", key,
                                   4242'000'000'000'000 + sent_++, 1 + random_() % 99'000);
    return encode(Input(ClientInput{key, {"POST", "/payments", headers, body}}));
  }

  void answer(const Output& output) {
    const Call call = decode<Call>(output.payload.view()).value();
    const bool is_charge = call.request.target.starts_with("https://issuer");
    const bool is_webhook = call.request.target.starts_with("https://merchants");
    tally.charges += is_charge;
    tally.webhooks += is_webhook;
    const Duration wait = (is_charge    ? 312ms
                           : is_webhook ? 12ms
                                        : 28ms) +
                          1us * static_cast<int>(random_() % 8000);
    const Response response{200, "Date: Fri, 15 Jan 2027 08:00:00 GMT\r\n", ""};
    results_.emplace(output.at + wait,
                     encode(Input(CallResult{output.id, response, call.is_webhook})));
  }

  const AcquirerOptions& options_;
  const TokenIssuer& tokens_;
  const VirtualTime began_;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): runs must repeat.
  int64_t sent_ = 0;
  std::map<int64_t, std::string> merchants_tokens_;
  std::multimap<VirtualTime, Bytes> results_;
  std::map<InputId, VirtualTime> open_;
};

using Stacks = std::map<std::string, uint64_t>;

void run_sampled(replica::Replica& replica, VirtualTime horizon, std::vector<Output>& outputs,
                 Stacks& stacks) {
  constexpr uint64_t kGap = 1499;
  for (bool is_there = false; !is_there;) {
    const uint64_t before = replica.instructions();
    is_there = replica.run(horizon, kGap, outputs);
    std::string stack;
    for (const uint32_t function : replica.take_sample(200))
      stack.insert(0, ";" + replica.name_of(function));
    stacks[stack.empty() ? "(host)" : stack.substr(1)] += replica.instructions() - before;
  }
}

int measure(const AcquirerOptions& options) {
  const auto program = replica::load_program(read_file(options.module).value()).value();
  if (options.machine_code) {
    const wasm::Module& module = replica::module_of(*program);
    TERCET_CHECK(
        wasm::compiler::install(module, wasm::compiler::compile(module).value()).has_value());
  }
  const TokenIssuer tokens;
  const auto replica = replica::Replica::start(program, acquirer_spec(options, tokens)).value();
  std::vector<Output> outputs;
  VirtualTime now;
  while (replica->lifecycle() == Lifecycle::kStartingUp)
    replica->run(now += kTick, UINT64_MAX, outputs);

  AcquirersWorld world(options, tokens, now);
  Index batch = 0;
  Stacks stacks;
  const auto serve_for = [&](Duration span) {
    Duration cpu{};
    for (const VirtualTime end = now + span; now < end; now += kTick) {
      Bytes inputs = world.batch(++batch, now);
      outputs.clear();
      cpu += cpu_time_of([&] {
        replica->deliver(batch, now, SharedBytes(std::move(inputs)));
        if (!options.stacks.empty()) return run_sampled(*replica, now + kTick, outputs, stacks);
        while (!replica->run(now + kTick, 100'000, outputs)) continue;
      });
      for (const Output& output : outputs) world.take(output);
    }
    return cpu;
  };
  serve_for(3s);
  world.tally = {};
  stacks.clear();
  const uint64_t counted_before = replica->instructions();
  const Duration cpu = serve_for(1s * options.seconds);

  AcquirersWorld::Tally& tally = world.tally;
  if (tally.replies == 0) return 1;
  std::ranges::sort(tally.latencies);
  fmt::print(
      "a second: {} replies, {} charges, {} webhooks; {} wrong; a payment counts {} and takes "
      "{:.1f} us; virtual p99 {} ms\n",
      tally.replies / options.seconds, tally.charges / options.seconds,
      tally.webhooks / options.seconds, tally.wrong,
      (replica->instructions() - counted_before) / tally.replies,
      cpu / 1.0us / static_cast<double>(tally.replies),
      tally.latencies[tally.latencies.size() * 99 / 100] / 1ms);
  if (!options.stacks.empty()) {
    std::ofstream file(options.stacks);
    for (const auto& [stack, count] : stacks) file << stack << ' ' << count << '\n';
  }
  return tally.wrong == 0 ? 0 : 1;
}

}  // namespace
}  // namespace tercet::benchmark

int main(int argc, char** argv) {
  tercet::benchmark::AcquirerOptions options;
  CLI::App command("What a payment of the example acquirer costs one replica");
  command.add_option("module", options.module)->required();
  command.add_flag("--listen", options.listen, "For the one in Go");
  command.add_flag("--machine-code", options.machine_code);
  command.add_flag("--fresh-tokens", options.fresh_tokens, "No merchant sends a token twice");
  command.add_option("--mips", options.mips);
  command.add_option("--rate", options.rate, "Payments a second");
  command.add_option("--seconds", options.seconds, "Of virtual time, after three to warm up");
  command.add_option("--env", options.env);
  command.add_option("--stacks", options.stacks,
                     "A file for where the count goes, as folded stacks");
  CLI11_PARSE(command, argc, argv);
  return tercet::benchmark::measure(options);
}
