#include "gateway/requests/answer.h"

#include "common/base/codec.h"

namespace tercet::gateway {

uint16_t status_of(const Answer& answer) {
  switch (answer.verdict) {
    case Verdict::kReplied:
      return answer.reply.response.status;
    case Verdict::kSaved:
      return 202;
    case Verdict::kRateLimited:
      return 429;
    case Verdict::kUnavailable:
      return 503;
    case Verdict::kUnknown:
      break;
  }
  return 504;
}

KeptAnswer::KeptAnswer(const Answer& answer)
    : answer_(answer),
      bytes_(answer.owner ? *answer.owner
                          : SharedBytes(encode(answer.reply, answer.reason, answer.gateway_url))) {
  if (std::exchange(answer_.owner, nullptr)) return;
  Decoder copy(bytes_.view());
  copy.get(answer_.reply);
  copy.get(answer_.reason);
  copy.get(answer_.gateway_url);
}

}  // namespace tercet::gateway
