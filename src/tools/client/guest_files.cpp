#include "tools/client/guest_files.h"

#include <algorithm>
#include <random>
#include <thread>

#include "common/base/codec.h"
#include "platform/http/headers.h"

namespace tercet::client {
namespace {

using enum FileOrder::Kind;

// So small a piece is no large body, and so delays none of the guest's replies.
constexpr size_t kFilePiece = 512 << 10;
constexpr Duration kPatienceWithAnOrder = 45s;

uint64_t draw_number() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

}  // namespace

Result<ApiResponse> GuestFiles::post(ByteView body, ByteView key) {
  if (!ticket_) {
    auto verb = api::verbs::kFileTicket;
    const std::string pattern = fmt::format("{}?{}", verb.pattern, purpose_.text());
    verb.pattern = pattern.c_str();
    const Result<api::FileTicket> ticket = cluster_.call(verb, guest_);
    TERCET_TRY(ticket);
    ticket_ = *ticket;
    has_had_ticket_ = true;
  }
  Bytes headers;
  http::append_header(headers, "Authorization", "Bearer " + ticket_->ticket);
  if (!key.empty()) http::append_header(headers, "Idempotency-Key", key);
  Result<ApiResponse> answer = fail("no answer");
  client_.send({"POST", ticket_->url, headers, body}, 15s, [&](const Result<Response>& response) {
    if (response) {
      answer = ApiResponse{.status = response->status, .body = Bytes(response->body)};
    } else {
      answer = fail("no answer from {}: {}", ticket_->url, response.error().message);
    }
    loop_.stop();
  });
  loop_.run();
  return answer;
}

Result<FileAnswer> GuestFiles::order(const FileOrder& order) {
  const FilePurpose purpose = FilePurpose::of(order);
  if (std::exchange(purpose_, purpose) != purpose) ticket_.reset();
  const Bytes body = encode(order);
  const bool needs_key = order.kind == kCommit || order.kind == kRemove;
  const Bytes key = needs_key ? fmt::format("{:016x}{:016x}", draw_number(), draw_number()) : "";
  const auto deadline =
      std::chrono::steady_clock::now() + (order.kind == kCancel ? 0ns : kPatienceWithAnOrder);
  for (;; std::this_thread::sleep_for(200ms)) {
    const Result<ApiResponse> answer = post(body, key);
    const uint16_t status = answer ? answer->status : 0;
    const bool may_pass =
        status == 0 || status == 401 || status == 429 || (status >= 502 && status <= 504);
    if (may_pass && status != 429) ticket_.reset();
    if (may_pass && has_had_ticket_ && std::chrono::steady_clock::now() < deadline) continue;
    const Result<Bytes> encoded = answer.and_then(&ApiResponse::outcome);
    if (may_pass && needs_key && has_had_ticket_)
      return fail("it is unknown whether that was done: {}", encoded.error().message);
    TERCET_TRY(encoded);
    if (auto decoded = decode<FileAnswer>(*encoded)) return std::move(*decoded);
    return fail("the gateway's answer is malformed");
  }
}

Result<std::vector<ListedFile>> GuestFiles::list(ByteView path) {
  std::vector<ListedFile> all;
  uint64_t next = 0;
  do {
    const Result<FileAnswer> page = order({.kind = kList, .path = path, .offset = next});
    TERCET_TRY(page);
    all.insert(all.end(), page->files.begin(), page->files.end());
    next = page->next;
  } while (next != 0);
  std::ranges::sort(all, {}, &ListedFile::name);
  return all;
}

Result<Bytes> GuestFiles::read(ByteView path) {
  for (const size_t most : {kFilePiece, FileOrder::kMaxRead}) {
    Result<FileAnswer> start = order({.kind = kRead, .path = path, .size = most});
    TERCET_TRY(start);
    if (start->bytes.size() == start->size) return std::move(start->bytes);
    if (start->size > FileOrder::kMaxRead) break;
  }
  for (int tries = 0; tries < 3; ++tries) {
    Result<std::optional<Bytes>> whole = read_in_pieces(path);
    TERCET_TRY(whole);
    if (std::optional<Bytes>& contents = *whole) return std::move(*contents);
  }
  return fail(
      "the guest keeps changing that file, and it is too large to read at once: use `tercet "
      "backup`");
}

Result<std::optional<Bytes>> GuestFiles::read_in_pieces(ByteView path) {
  const Result<FileAnswer> instant = order({.kind = kChecksum, .path = path});
  TERCET_TRY(instant);
  Bytes whole;
  while (whole.size() < instant->size) {
    const Result<FileAnswer> piece =
        order({.kind = kRead,
               .path = path,
               .offset = whole.size(),
               .size = std::min(kFilePiece, instant->size - whole.size())});
    TERCET_TRY(piece);
    if (piece->bytes.empty()) return std::nullopt;
    whole += piece->bytes;
  }
  uint64_t sum = 0;
  for (ByteView rest = whole; !rest.empty();)
    sum = checksum(take_prefix(rest, FileAnswer::kSummedBlock), sum);
  return sum == instant->checksum ? std::optional(std::move(whole)) : std::nullopt;
}

Result<> GuestFiles::write(ByteView path, ByteView contents) {
  const uint64_t id = draw_number();
  TERCET_TRY(order({.kind = kBegin, .path = path, .upload = id, .size = contents.size()}));
  Result<> done = upload({.kind = kWrite, .path = path, .upload = id}, contents);
  // If this fails too, the replicas give the upload up by themselves.
  if (!done) std::ignore = order({.kind = kCancel, .path = path, .upload = id});
  return done;
}

Result<> GuestFiles::upload(FileOrder piece, ByteView contents) {
  for (; !contents.empty(); piece.offset += piece.bytes.size()) {
    piece.bytes = take_prefix(contents, kFilePiece);
    TERCET_TRY(order(piece));
  }
  TERCET_TRY(order({.kind = kCommit, .path = piece.path, .upload = piece.upload}));
  return {};
}

Result<> GuestFiles::remove(ByteView path) {
  TERCET_TRY(order({.kind = kRemove, .path = path}));
  return {};
}

}  // namespace tercet::client
