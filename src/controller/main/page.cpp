#include "controller/main/page.h"

#include "node/assets/assets.h"

namespace tercet::controller {
namespace {

// The page shows text that tenants wrote, and its address holds a token. So it may run only its
// own scripts, and may neither fetch from another site nor tell one where it is.
constexpr ByteView kConfinement =
    "Content-Security-Policy: default-src 'self'; base-uri 'none'; form-action 'none'; "
    "frame-ancestors 'none'\r\n"
    "Referrer-Policy: no-referrer\r\n";

ByteView content_type(ByteView name) {
  if (name.ends_with(".html")) return "text/html; charset=utf-8";
  if (name.ends_with(".css")) return "text/css";
  if (name.ends_with(".svg")) return "image/svg+xml";
  return "text/javascript";
}

}  // namespace

void send_page_file(const node::Exchange& exchange) {
  const std::optional<ByteView> file = assets::find("page/" + exchange.name);
  if (!file) return exchange.refuse(404, "the page has no such file: `tercet page` gives its URL");
  exchange.reply_bytes(content_type(exchange.name), *file, kConfinement);
}

}  // namespace tercet::controller
