#include "common/model/caller_identity.h"

#include <algorithm>

#include "common/base/codec.h"
#include "common/base/hash.h"
#include "common/exchange/header_lines.h"
#include "common/exchange/retry_rules.h"

namespace tercet {
namespace {

using header_lines::is_named, header_lines::lower, header_lines::take_until;

bool lists_header(const std::vector<std::string>& names, ByteView name) {
  return std::ranges::any_of(names, [&](ByteView listed) { return is_named(listed, name); });
}

// Calls `visit` with each header's name, in lower case, and its value.
void for_each_header(ByteView headers, const auto& visit) {
  thread_local Bytes lowered;
  while (!headers.empty()) {
    ByteView name = take_until(headers, ':');
    if (std::ranges::any_of(name, [](char letter) { return letter != lower(letter); })) {
      lowered.resize(name.size());
      std::ranges::transform(name, lowered.begin(), lower);
      name = lowered;
    }
    visit(name, take_until(headers, '\n'));
  }
}

// Empty if the header is no bearer token.
ByteView bearer_token_in(ByteView name, ByteView value) {
  if (name != "authorization" || !is_named(take_until(value, ' '), "bearer")) return {};
  return take_until(value, '\n');
}

// A signature is new for each try, but may name its key, and so its signer: as Credential=KEY/ in
// AWS's version 4, or as keyid="KEY" in RFC 9421 and its drafts. Empty for any other header.
ByteView signer_in(ByteView name, ByteView value) {
  const auto parameter = [&](ByteView opening, char end) {
    const auto is_same = [](char given, char wanted) { return lower(given) == wanted; };
    ByteView rest(std::search(value.begin(), value.end(), opening.begin(), opening.end(), is_same),
                  value.end());
    rest.remove_prefix(std::min(opening.size(), rest.size()));
    return take_until(rest, end);
  };
  const bool is_authorization = name == "authorization";
  if (is_authorization && value.starts_with("AWS4-")) return parameter(" credential=", '/');
  const bool is_signature = name == "signature" || name == "signature-input" ||
                            (is_authorization && value.starts_with("Signature "));
  return is_signature ? parameter("keyid=\"", '"') : ByteView();
}

// Neither the order of different headers counts, nor how cookies are ordered or grouped. The order
// of the lines of one header does, since a proxy appends its own.
class HeaderHasher {
 public:
  void add(ByteView name, ByteView value) {
    if (name != "cookie") return lines_.push_back({Bytes(name), value});
    while (!value.empty()) cookies_.push_back(take_until(value, ';'));
  }
  bool empty() const { return lines_.empty() && cookies_.empty(); }

  Bytes finish() {
    constexpr size_t kHashSize = 16;
    if (lines_.size() > 1) std::ranges::stable_sort(lines_, {}, &Line::name);
    std::ranges::sort(cookies_);
    thread_local Bytes encoded;
    encoded.clear();
    encode_to(encoded, lines_, cookies_);
    Bytes hash = sha256(encoded);
    hash.resize(kHashSize);
    return hash;
  }

 private:
  struct Line {
    Bytes name;
    ByteView value;

    TERCET_FIELDS(name, value)
  };

  std::vector<Line> lines_;
  std::vector<ByteView> cookies_;
};

Result<> check_header_names(std::string_view option, const std::vector<std::string>& names) {
  constexpr size_t kMaxHeaderNames = 16;
  if (names.size() > kMaxHeaderNames) {
    return fail("{} may be given {} times at most", option, kMaxHeaderNames);
  }
  for (const std::string& name : names) {
    if (name.empty() || name.find_first_of(":, \t\r\n") != std::string::npos) {
      return fail("{} takes the name of one header, and \"{:.40}\" is not one", option, name);
    }
  }
  return {};
}

}  // namespace

CallerIdentity identify_caller(const GuestSpec& spec, ByteView headers, ByteView checked_token,
                               Bytes& storage) {
  const std::optional<KeyHeaders>& lists = spec.key_headers.value;
  const auto& ignored = lists ? lists->ignored : spec.ignored_headers;
  const auto& compared = lists ? lists->compared : spec.credential_headers;

  const bool is_checked = !checked_token.empty() && !lists_header(ignored, "authorization");
  storage = is_checked ? checked_token : ByteView();
  HeaderHasher hasher;
  for_each_header(headers, [&](ByteView name, ByteView value) {
    // The key itself may be quoted in one try and bare in the next.
    if (name == "idempotency-key" || lists_header(ignored, name)) return;
    if (const ByteView token = bearer_token_in(name, value); !token.empty() && storage.empty()) {
      storage = sha256(token);
    } else if (lists_header(compared, name)) {
      hasher.add(name, value);
    } else if (const ByteView signer = signer_in(name, value);
               !signer.empty() || !may_change_on_retry(name)) {
      hasher.add(name, signer.empty() ? value : signer);
    }
  });
  const size_t token_size = storage.size();
  if (!hasher.empty()) storage += hasher.finish();
  return {ByteView(storage).substr(token_size), ByteView(storage).substr(0, token_size),
          is_checked};
}

Bytes signatures_of(const GuestSpec& spec, ByteView key, ByteView headers) {
  if (is_random_key(key)) return {};
  const std::optional<KeyHeaders>& lists = spec.key_headers.value;
  const auto& ignored = lists ? lists->ignored : spec.ignored_headers;
  HeaderHasher hasher;
  bool has_random_id = false;
  for_each_header(headers, [&](ByteView name, ByteView value) {
    has_random_id |= name == "webhook-id" && is_random_key(value) && !lists_header(ignored, name);
    const bool is_signature = name == "signature" || name.ends_with("-signature") ||
                              (name == "authorization" && !signer_in(name, value).empty());
    if (is_signature && !lists_header(ignored, name)) hasher.add(name, value);
  });
  return hasher.empty() || has_random_id ? Bytes() : hasher.finish();
}

Bytes scope_of_keys(const std::vector<std::string>& names, ByteView headers) {
  HeaderHasher hasher;
  for_each_header(headers, [&](ByteView name, ByteView value) {
    if (!lists_header(names, name)) return;
    ByteView caller = bearer_token_in(name, value);
    if (caller.empty()) caller = signer_in(name, value);
    hasher.add(name, caller.empty() ? value : caller);
  });
  return hasher.finish();
}

KeyHeaders key_headers_of(const GuestSpec& spec) {
  return spec.key_headers.value.value_or(KeyHeaders{spec.credential_headers, spec.ignored_headers});
}

Result<> check_key_headers(const GuestSpec& spec, const std::vector<std::string>& former_scope) {
  const KeyHeaders lists = key_headers_of(spec);
  TERCET_TRY(check_header_names("credential-header", lists.compared));
  TERCET_TRY(check_header_names("ignore-header", lists.ignored));
  TERCET_TRY(check_header_names("key-scope", lists.scope));
  for (std::string name : lists.scope) {
    std::ranges::transform(name, name.begin(), lower);
    if (name == "idempotency-key" || lists_header(lists.ignored, name) ||
        (may_change_on_retry(name) && !lists_header(lists.compared, name))) {
      return fail(
          "{:.40} may change on a retry, which --key-scope would then carry out again. Name a "
          "header that says who is calling",
          name);
    }
  }
  if (lists_header(lists.scope, "authorization") && !spec.caller_token_hash.empty() &&
      spec.caller_token_hash != kClosedToCallers) {
    return fail(
        "a guest whose keys are scoped by Authorization checks that header itself, and can have no "
        "callers' token");
  }
  if (!former_scope.empty() && !std::ranges::is_permutation(lists.scope, former_scope, is_named)) {
    return fail(
        "--key-scope cannot change once it is set: retries of earlier requests would be carried "
        "out again");
  }
  return {};
}

}  // namespace tercet
