#include "node/core/recording.h"

#include <absl/strings/numbers.h>

#include <fstream>

#include "common/base/files.h"
#include "common/base/json.h"
#include "common/runtime/offload.h"

namespace tercet::node {

namespace fs = std::filesystem;

namespace {

Result<api::Sample> parse_sample(ByteView text) {
  Result<api::Sample> sample =
      text.empty() ? api::Sample{} : json::parse_strictly<api::Sample>(text);
  if (sample && sample->one_in == 0) return fail("one_in must be at least 1");
  return sample;
}

}  // namespace

Recording::Recording(Node& node, Attach attach)
    : node_(node),
      attach_(std::move(attach)),
      file_(fs::path(node.options().record_dir) / (node.options().id + ".record")),
      marker_(file_.string() + ".on") {
  const bool allowed = !node.options().record_dir.empty();
  const auto add = [&](const char* method, const char* pattern, Router::Handler handler) {
    const auto refuse = [&id = node.options().id](const Exchange& exchange) {
      exchange.refuse(403, fmt::format("{} cannot record: start it with --record-dir", id));
    };
    node.router().add(method, pattern, allowed ? std::move(handler) : refuse);
  };
  add("PUT", "/v1/recording", [this](const Exchange& exchange) {
    const Result<api::Sample> sample = parse_sample(exchange.body.view());
    if (!sample) return exchange.refuse(400, sample.error().message);
    stop(/*discard=*/true, [this, exchange, sample] {
      const Result<> started = start(*sample);
      started ? exchange.reply_done() : exchange.refuse(500, started.error().message);
    });
  });
  add("DELETE", "/v1/recording", [this](const Exchange& exchange) {
    stop(/*discard=*/false, [exchange] { exchange.reply_done(); });
  });
  add("GET", "/v1/record/*", [this](const Exchange& exchange) { send_piece(exchange); });

  if (std::error_code ignored; allowed && fs::exists(marker_, ignored)) {
    if (const Result<> resumed = resume(); !resumed) node.log().error(resumed.error().message);
  }
}

Result<> Recording::resume() {
  const Result<api::Sample> sample = read_file(marker_).and_then(parse_sample);
  TERCET_TRY(sample);
  auto opened = trace::FileSink::open(file_, node_.options().id, {.one_in = sample->one_in});
  TERCET_TRY(opened);
  attach_(opened->get());
  sink_ = std::move(*opened);
  return {};
}

Result<> Recording::start(const api::Sample& sample) {
  if (sink_) return {};
  TERCET_TRY(make_private_folder(file_.parent_path()));
  if (!(std::ofstream(marker_) << json::print(sample) << std::flush))
    return fail("cannot write {}", marker_.string());
  return resume();
}

// Closing waits for the last write, so it is kept off the loop.
void Recording::stop(bool discard, Task stopped) {
  attach_(nullptr);
  node_.loop().offload(
      Lane::kBulk,
      [sink = std::exchange(sink_, nullptr), marker = marker_, file = file_, discard]() mutable {
        sink.reset();
        std::error_code ignored;
        fs::remove(marker, ignored);
        if (discard) fs::remove(file, ignored);
      },
      std::move(stopped));
}

void Recording::send_piece(const Exchange& exchange) {
  uint64_t offset = 0;
  if (!absl::SimpleAtoi(exchange.name, &offset)) return exchange.refuse(400, "give an offset");
  const auto read = [offset, path = file_] {
    Bytes piece(api::kTracePiece, '\0');
    std::ifstream file(path, std::ios::binary);
    file.seekg(static_cast<std::streamoff>(offset)).read(piece.data(), std::ssize(piece));
    piece.resize(file.gcount());
    return piece;
  };
  offload(node_.loop(), Lane::kBulk, read, [exchange](const Bytes& piece) {
    exchange.reply_bytes("application/octet-stream", piece);
  });
}

}  // namespace tercet::node
