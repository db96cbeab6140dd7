#include "archiver/s3/s3_folder.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <curl/curl.h>
#include <dlfcn.h>

#include <condition_variable>
#include <pugixml.hpp>
#include <random>
#include <regex>

#include "archiver/store/catalog_file.h"
#include "common/base/check.h"
#include "common/base/clock.h"
#include "common/base/hash.h"

namespace tercet::archive {
namespace {

constexpr long kS3StallSeconds = 30;
// A restart loses nothing before the listing, and a round of uploads is repeated anyway.
constexpr Duration kS3Patience = 8s;
constexpr Duration kFirstS3Pause = 100ms;
constexpr Duration kLongestS3Pause = 3s;
constexpr size_t kLargestS3Answer = size_t{1} << 30;

// libcurl brings thirty other libraries. Linked in, it doubled the time that every command and
// every check of a module takes to start.
constexpr const char* kCurlLibrary = "libcurl.so.4";
void* curl_library() {
  static void* const library = dlopen(kCurlLibrary, RTLD_NOW);
  return library;
}
#define TERCET_CURL(function) \
  reinterpret_cast<decltype(&(function))>(dlsym(curl_library(), #function))

std::string variable_or(const char* name, const std::string& otherwise = "") {
  const char* value = std::getenv(name);
  return value && *value ? std::string(absl::StripAsciiWhitespace(value)) : otherwise;
}

size_t append_to_answer(char* data, size_t /*one*/, size_t size, void* answer) {
  return static_cast<Bytes*>(answer)->append(data, size).size() <= kLargestS3Answer ? size : 0;
}

int abort_if_stopped(void* stop, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  return static_cast<std::stop_token*>(stop)->stop_requested() ? 1 : 0;
}

std::string percent_encoded(const std::string& text) {
  char* encoded = TERCET_CURL(curl_easy_escape)(nullptr, text.c_str(), 0);
  TERCET_CHECK(encoded != nullptr);
  const absl::Cleanup free_encoded = [&] { TERCET_CURL(curl_free)(encoded); };
  return encoded;
}

}  // namespace

void sleep_unless_stopped(Duration length, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, length, [] { return false; });
}

Result<S3Location> S3Location::parse(const std::string& url, const std::string& folder) {
  std::smatch parts;
  if (!std::regex_match(url, parts, std::regex(R"((https?://[^/@?#]+/[\w.-]+)((/[\w.-]+)*)/?)"))) {
    return fail(
        "--s3-url must be https://HOST/BUCKET or https://HOST/BUCKET/PATH, as in "
        "https://s3.eu-west-1.amazonaws.com/my-bucket");
  }
  S3Location location{parts[1],
                      fmt::format("{}/{}/", parts[2].str(), folder).substr(1),
                      variable_or("AWS_REGION", variable_or("AWS_DEFAULT_REGION", "us-east-1")),
                      variable_or("AWS_ACCESS_KEY_ID"),
                      variable_or("AWS_SECRET_ACCESS_KEY"),
                      variable_or("AWS_SESSION_TOKEN")};
  if (location.access_key.empty() || location.secret_key.empty())
    return fail("--s3-url needs the variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
  if (!curl_library()) return fail("--s3-url needs {}: install libcurl4", kCurlLibrary);
  return location;
}

S3Folder::S3Folder(S3Location location, std::stop_token stop)
    : location_(std::move(location)),
      stop_(std::move(stop)),
      curl_(TERCET_CURL(curl_easy_init)(), TERCET_CURL(curl_easy_cleanup)) {
  TERCET_CHECK(curl_ != nullptr);
}

bool S3Folder::may_succeed_later() const {
  return !stop_.stop_requested() &&
         (status_ == 0 || status_ == 429 || status_ >= 500 || error_code_ == "RequestTimeout");
}

Result<Bytes> S3Folder::send(const std::string& method, const std::string& target, ByteView body) {
  const RealTime until = real_now() + kS3Patience;
  std::random_device random;
  for (Duration pause = kFirstS3Pause;; pause = std::min(2 * pause, kLongestS3Pause)) {
    Result<Bytes> answer = send_once(method, target, body);
    if (answer || !may_succeed_later() || real_now() >= until) return answer;
    sleep_unless_stopped(
        Duration(std::uniform_int_distribution(pause.count() / 2, pause.count())(random)), stop_);
  }
}

Result<Bytes> S3Folder::send_once(const std::string& method, const std::string& target,
                                  ByteView body) {
  status_ = 0;
  error_code_.clear();
  curl_slist* headers = nullptr;
  const absl::Cleanup free_headers = [&] { TERCET_CURL(curl_slist_free_all)(headers); };
  const auto add_header = [&](const std::string& line) {
    headers = TERCET_CURL(curl_slist_append)(headers, line.c_str());
  };
  const auto set = [this](CURLoption option, auto value) {
    TERCET_CHECK(TERCET_CURL(curl_easy_setopt)(curl_.get(), option, value) == CURLE_OK);
  };

  const std::string url = location_.bucket_url + target;
  Bytes answer;
  TERCET_CURL(curl_easy_reset)(curl_.get());
  add_header("x-amz-content-sha256: " + to_hex(sha256(body)));
  if (!location_.session_token.empty())
    add_header("x-amz-security-token: " + location_.session_token);
  if (method == "PUT") {
    add_header("Content-Type: application/octet-stream");
    set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body.size()));
    set(CURLOPT_POSTFIELDS, body.data());
  }
  set(CURLOPT_URL, url.c_str());
  set(CURLOPT_CUSTOMREQUEST, method.c_str());
  set(CURLOPT_HTTPHEADER, headers);
  set(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", location_.region).c_str());
  set(CURLOPT_USERNAME, location_.access_key.c_str());
  set(CURLOPT_PASSWORD, location_.secret_key.c_str());
  set(CURLOPT_WRITEFUNCTION, append_to_answer);
  set(CURLOPT_WRITEDATA, &answer);
  set(CURLOPT_XFERINFOFUNCTION, abort_if_stopped);
  set(CURLOPT_XFERINFODATA, &stop_);
  set(CURLOPT_NOPROGRESS, 0L);
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_CONNECTTIMEOUT, kS3StallSeconds);
  set(CURLOPT_LOW_SPEED_TIME, kS3StallSeconds);
  set(CURLOPT_LOW_SPEED_LIMIT, 1L);

  if (const CURLcode code = TERCET_CURL(curl_easy_perform)(curl_.get()); code != CURLE_OK)
    return fail("{} {}: {}", method, url, TERCET_CURL(curl_easy_strerror)(code));
  TERCET_CURL(curl_easy_getinfo)(curl_.get(), CURLINFO_RESPONSE_CODE, &status_);
  if (status_ / 100 == 2) return answer;
  pugi::xml_document error;
  error.load_buffer(answer.data(), answer.size());
  error_code_ = error.child("Error").child_value("Code");
  return fail("{} {}: {} {:.100}", method, url, status_, error_code_);
}

Result<> S3Folder::list_next_page(Listing& listing) {
  // libcurl signs the query as it is given, so that must be in the order of the names.
  const std::string from =
      listing.token.empty() ? "" : "continuation-token=" + percent_encoded(listing.token) + '&';
  const std::string prefix = location_.prefix + listing.prefix;
  const Result<Bytes> answer =
      send("GET", fmt::format("?{}list-type=2&prefix={}", from, percent_encoded(prefix)));
  TERCET_TRY(answer);

  pugi::xml_document document;
  const bool is_xml = document.load_buffer(answer->data(), answer->size());
  const pugi::xml_node page = document.child("ListBucketResult");
  for (const pugi::xml_node object : page.children("Contents")) {
    const std::string key = object.child_value("Key");
    if (key.starts_with(prefix)) listing.names.insert(key.substr(location_.prefix.size()));
  }
  listing.has_more = page.child("IsTruncated").text().as_bool();
  listing.token = page.child_value("NextContinuationToken");
  if (!is_xml || !page || (listing.has_more && !listing.former_tokens.insert(listing.token).second))
    return fail("{} does not answer as an S3 bucket does", location_.bucket_url);
  return {};
}

Result<std::set<std::string>> S3Folder::list(const std::string& prefix) {
  Listing listing{prefix};
  while (listing.has_more) TERCET_TRY(list_next_page(listing));
  return std::move(listing.names);
}

Result<Bytes> S3Folder::get(const std::string& name) {
  return send("GET", '/' + location_.prefix + name);
}

Result<Bytes> S3Folder::get_or_empty(const std::string& name, Duration patience) {
  for (const RealTime until = real_now() + patience;;) {
    Result<Bytes> content = get(name);
    if (content) return content;
    // That code says that the object is in cold storage. Any other refusal may pass.
    if (status_ == 404 || error_code_ == "InvalidObjectState") return Bytes();
    if (!may_succeed_later() || real_now() >= until) return content;
    const auto is_throttled = [this] { return status_ == 429 || status_ == 503; };
    if (is_throttled() || !send_once("GET", '/' + location_.prefix + CatalogFile::kName)) continue;
    // The store may only just have come back.
    content = get(name);
    if (content) return content;
    if (may_succeed_later() && !is_throttled()) return Bytes();
  }
}

Result<> S3Folder::put(const std::string& name, ByteView content) {
  TERCET_TRY(send("PUT", '/' + location_.prefix + name, content));
  return {};
}

Result<> S3Folder::remove(const std::string& name) {
  TERCET_TRY(send("DELETE", '/' + location_.prefix + name));
  return {};
}

}  // namespace tercet::archive
