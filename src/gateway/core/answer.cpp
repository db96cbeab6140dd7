#include "gateway/core/answer.h"

#include "common/base/codec.h"

namespace tercet::gateway {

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
