#include "platform/tls/site_certificates.h"

#include <absl/strings/ascii.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <vector>

#include "common/runtime/offload.h"
#include "platform/tls/certificate.h"

namespace tercet::net {
namespace {

namespace fs = std::filesystem;

// It changes whenever either file does, or the link that leads to it.
std::string stamp_of(const TlsFiles& files) {
  std::string stamp;
  for (const fs::path& path : {files.certificate, files.key}) {
    struct stat file {};
    ::stat(path.c_str(), &file);
    stamp += fmt::format("{} {} {}.{};", file.st_ino, file.st_size, file.st_ctim.tv_sec,
                         file.st_ctim.tv_nsec);
  }
  return stamp;
}

std::vector<std::string> names_in(const X509* certificate) {
  const Owned<GENERAL_NAMES, GENERAL_NAMES_free> list(static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(certificate, NID_subject_alt_name, nullptr, nullptr)));
  std::vector<std::string> names;
  for (int at = 0; at < sk_GENERAL_NAME_num(list.get()); ++at) {
    int type = 0;
    const auto* name = static_cast<const ASN1_STRING*>(
        GENERAL_NAME_get0_value(sk_GENERAL_NAME_value(list.get(), at), &type));
    if (type != GEN_DNS) continue;
    names.emplace_back(reinterpret_cast<const char*>(ASN1_STRING_get0_data(name)),
                       ASN1_STRING_length(name));
    absl::AsciiStrToLower(&names.back());
  }
  return names;
}

}  // namespace

// What the files held when they were last looked at.
struct SiteCertificates::Shelf {
  struct Item {
    std::string stamp;
    std::shared_ptr<Tls> tls;  // Null if it has never been good.
    std::vector<std::string> names;
    WallTime expiry = WallTime::max();
    std::optional<Error> fault;
    bool is_valid = false;
  };

  // Blocks. Only files that have changed since `before` are read.
  static std::shared_ptr<const Shelf> read(const Options& options, const Shelf& before) {
    auto shelf = std::make_shared<Shelf>();
    shelf->usual = shelf->add(options.usual, before).tls;
    if (options.folder.empty()) return shelf;

    std::error_code error;
    for (fs::directory_iterator file(options.folder, error), end; !error && file != end;
         file.increment(error)) {
      if (file->path().extension() != ".crt") continue;
      shelf->add({.certificate = *file, .key = fs::path(*file).replace_extension(".key")}, before);
    }
    if (error) {
      shelf->items.insert(before.items.begin(), before.items.end());
      shelf->items[options.folder] = {
          .stamp = error.message(),
          .fault =
              Error{fmt::format("cannot list {}: {}", options.folder.string(), error.message())}};
    }
    shelf->index();
    return shelf;
  }

  const Item& add(const TlsFiles& files, const Shelf& before) {
    const auto old = before.items.find(files.certificate);
    Item& item = items[files.certificate] = old == before.items.end() ? Item{} : old->second;
    if (const std::string stamp = stamp_of(files); std::exchange(item.stamp, stamp) == stamp) {
      return item;
    }
    const Result<std::shared_ptr<Tls>> tls = Tls::for_server(files);
    if (!tls) {
      item.fault = tls.error();
      return item;
    }
    const X509* certificate = SSL_CTX_get0_certificate((*tls)->context());
    return item = {item.stamp, *tls, names_in(certificate), expiry_of(certificate)};
  }

  // Of two with one name, one that is valid now has it, or else the one that lasts longer.
  void index() {
    for (auto& [path, item] : items) {
      item.is_valid = item.tls && is_valid_now(SSL_CTX_get0_certificate(item.tls->context()));
      for (const std::string& name : item.names) {
        const Item*& holder = by_name[name];
        if (!holder ||
            std::pair(holder->is_valid, holder->expiry) < std::pair(item.is_valid, item.expiry))
          holder = &item;
      }
    }
  }

  std::shared_ptr<Tls> choose(ByteView asked) const {
    std::string name(asked);
    absl::AsciiStrToLower(&name);
    const Item* exact = holder_of(name);
    const Item* wildcard = holder_of(name.replace(0, name.find('.'), "*"));
    if (wildcard && (!exact || (wildcard->is_valid && !exact->is_valid))) return wildcard->tls;
    return exact ? exact->tls : usual;
  }

  const Item* holder_of(const std::string& name) const {
    const auto found = by_name.find(name);
    return found == by_name.end() ? nullptr : found->second;
  }

  std::map<fs::path, Item> items;
  std::map<std::string, const Item*> by_name;
  std::shared_ptr<Tls> usual;
};

// The shelf in force, for the threads that compute handshakes.
struct SiteCertificates::Display {
  std::mutex mutex;
  std::shared_ptr<const Shelf> shelf;
};

SiteCertificates::SiteCertificates(Loop& loop, Options options)
    : loop_(loop),
      options_(std::move(options)),
      shelf_(std::make_shared<Shelf>()),
      display_(std::make_shared<Display>()),
      timer_(loop.make_timer([this] { look_again(); })) {}

Result<std::unique_ptr<SiteCertificates>> SiteCertificates::open(Loop& loop, Options options) {
  std::unique_ptr<SiteCertificates> made(new SiteCertificates(loop, std::move(options)));
  const auto shelf = Shelf::read(made->options_, *made->shelf_);
  for (const fs::path& needed : {made->options_.usual.certificate, made->options_.folder}) {
    const auto item = shelf->items.find(needed);
    if (item != shelf->items.end() && item->second.fault)
      return tl::unexpected(*item->second.fault);
  }
  made->put_in_force(shelf);
  made->tls_ = Tls::choosing(*shelf->usual, [display = made->display_](ByteView name) {
    const std::lock_guard lock(display->mutex);
    return display->shelf->choose(name);
  });
  return made;
}

void SiteCertificates::look_again() {
  offload(
      loop_, Lane::kBulk,
      [options = options_, before = shelf_] { return Shelf::read(options, *before); },
      lifetime_.guard(
          [this](std::shared_ptr<const Shelf> read) { put_in_force(std::move(read)); }));
}

void SiteCertificates::put_in_force(std::shared_ptr<const Shelf> shelf) {
  const auto before = std::exchange(shelf_, std::move(shelf));
  {
    const std::lock_guard lock(display_->mutex);
    display_->shelf = shelf_;
  }
  timer_->set(loop_.now() + options_.period);
  for (const auto& [path, item] : shelf_->items) {
    const auto old = before->items.find(path);
    if (!options_.on_change || (old != before->items.end() && old->second.stamp == item.stamp))
      continue;
    options_.on_change(item.fault ? tl::unexpected(*item.fault)
                                  : Result<std::string>(path.string()));
  }
}

size_t SiteCertificates::faults() const {
  return std::ranges::count_if(shelf_->items,
                               [](const auto& each) { return each.second.fault.has_value(); });
}

WallTime SiteCertificates::first_expiry() const {
  WallTime first = WallTime::max();
  for (const auto& [path, item] : shelf_->items) first = std::min(first, item.expiry);
  return first;
}

}  // namespace tercet::net
