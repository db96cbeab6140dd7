#include "guest/replica/key_judge.h"

#include "common/base/codec.h"
#include "common/model/checked_key.h"
#include "common/model/problems.h"

namespace tercet::replica {
namespace {

ClientInput client_input_in(ByteView encoded) {
  return std::get<ClientInput>(Decoder(encoded).take<Input>());
}

KeyJudge::Verdict refusal(const Response& response) {
  return {.action = KeyJudge::Action::kRefuse, .response = encode(response)};
}

}  // namespace

KeyJudge::KeyJudge(const GuestSpec& spec, const Memories& memories, KeyTable::State table,
                   std::vector<Bytes> checked_tokens)
    : hasher_(spec, table.inherited_seed),
      table_(spec, memories, std::move(table)),
      checked_tokens_(std::move(checked_tokens)) {}

KeyJudge::Verdict KeyJudge::judge(const Attempt& attempt, const OpenRequests& open,
                                  const GuestSpec& spec, Format format) const {
  using Finding = KeyTable::Finding;
  const OpenRequests::Open* unanswered = open.find(attempt.key);
  Bytes response;
  const auto look_up = [&](const Key& key) {
    return unanswered ? KeyTable::compare(*unanswered->key, key)
                      : table_.find(key, attempt.now, response);
  };
  Finding finding = look_up(attempt.key);
  if (finding == Finding::kOtherCaller && format >= Format::kThird) [[unlikely]] {
    Key former = attempt.key;
    for (const uint64_t credentials : former_credentials(attempt.encoded)) {
      former.credentials = credentials;
      if (finding == Finding::kOtherCaller) finding = look_up(former);
    }
  }
  if (finding == Finding::kNew && !attempt.is_age_accepted)
    finding = table_.judge_age(attempt.key, attempt.now);
  switch (finding) {
    case Finding::kNew:
      break;
    case Finding::kRepeat:
      if (unanswered) return {.action = Action::kAwait, .first_try = unanswered->number};
      return {.action = Action::kReplay, .response = std::move(response)};
    case Finding::kOtherCaller:
      return refuse_other_caller(attempt.encoded, spec, format);
    case Finding::kOtherRequest:
      return refusal(problem::kOtherRequest);
    case Finding::kTooOld:
      return refusal(problem::kKeyTooOld);
    case Finding::kTooNew:
      return refusal(problem::kKeyTooNew);
  }
  return {};
}

KeyJudge::Verdict KeyJudge::refuse_other_caller(ByteView encoded, const GuestSpec& spec,
                                                Format format) const {
  // With a print it might have been known: see CheckedKey.
  if (format < Format::kThird || spec.origin.empty() ||
      CheckedKey::split(client_input_in(encoded).key).token.size() != CheckedKey::kHashSize) {
    return refusal(problem::kOtherCaller);
  }
  Response response = problem::kOtherCaller;
  const Bytes headers =
      ToldSeed{first_key_seed(spec), table_.inherited_seed()}.as_header() + Bytes(response.headers);
  response.headers = headers;
  return refusal(response);
}

std::vector<uint64_t> KeyJudge::former_credentials(ByteView encoded) const {
  return hasher_.former_credentials(client_input_in(encoded), checked_tokens_);
}

uint64_t KeyJudge::on_request(const ClientInput& request, Format format) {
  const ByteView token = CheckedKey::split(request.key).token;
  return format >= Format::kThird && !token.empty() ? editor_of(checked_tokens_).add(token) : 0;
}

uint64_t KeyJudge::on_logged_token(const CheckedToken& token, Format format) {
  return format >= Format::kThird ? editor_of(checked_tokens_).renew(token.hash) : 0;
}

}  // namespace tercet::replica
