#include "archiver/s3/s3_folder.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <curl/curl.h>
#include <dlfcn.h>

#include <pugixml.hpp>
#include <regex>

#include "common/base/check.h"
#include "common/base/hash.h"

namespace tercet::archive {
namespace {

constexpr long kS3StallSeconds = 30;
constexpr int kS3TriesToGet = 3;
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

}  // namespace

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

Result<Bytes> S3Folder::send(const std::string& method, const std::string& target, ByteView body) {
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
  long status = 0;
  TERCET_CURL(curl_easy_getinfo)(curl_.get(), CURLINFO_RESPONSE_CODE, &status);
  if (status / 100 == 2) return answer;
  pugi::xml_document error;
  error.load_buffer(answer.data(), answer.size());
  return fail("{} {}: {} {:.100}", method, url, status, error.child("Error").child_value("Code"));
}

Result<std::set<std::string>> S3Folder::list() {
  const auto escaped = [](const std::string& key) {
    return std::regex_replace(key, std::regex("/"), "%2F");
  };
  std::set<std::string> names;
  for (bool has_more = true; has_more;) {
    // libcurl signs the query as it is given, so that must be in the order of the names.
    std::string query = "?list-type=2&prefix=" + escaped(location_.prefix);
    if (!names.empty()) query += "&start-after=" + escaped(location_.prefix + *names.rbegin());
    const Result<Bytes> answer = send("GET", query);
    TERCET_TRY(answer);

    pugi::xml_document document;
    const bool is_xml = document.load_buffer(answer->data(), answer->size());
    const pugi::xml_node page = document.child("ListBucketResult");
    const size_t before = names.size();
    for (const pugi::xml_node object : page.children("Contents")) {
      const std::string key = object.child_value("Key");
      if (key.starts_with(location_.prefix)) names.insert(key.substr(location_.prefix.size()));
    }
    has_more = page.child("IsTruncated").text().as_bool();
    if (!is_xml || !page || (has_more && names.size() == before))
      return fail("{} does not answer as an S3 bucket does", location_.bucket_url);
  }
  return names;
}

// A store fails a request now and then, and fetching an archive takes thousands.
Result<Bytes> S3Folder::get(const std::string& name) {
  for (int tries = 1;; ++tries) {
    Result<Bytes> content = send("GET", '/' + location_.prefix + name);
    if (content || tries == kS3TriesToGet) return content;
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
