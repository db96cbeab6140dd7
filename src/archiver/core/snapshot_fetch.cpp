#include "archiver/core/snapshot_fetch.h"

#include "common/runtime/offload.h"
#include "host/snapshots/snapshot_parts.h"
#include "host/snapshots/transfer.h"
#include "protocol/core/frame.h"

namespace tercet::archive {
namespace {

constexpr Duration kSupplierPatience = 1s;
// A host's budget may hold a transfer to a few MiB a second.
constexpr Duration kSupplierPatiencePerByte = 1us;

}  // namespace

class SnapshotFetch::Import {
 public:
  Import(const ArchiveStore& store, const GuestSpec& spec, std::string file)
      : disk_(store.disk()),
        key_(store.key()),
        cipher_(store.cipher()),
        spec_(spec),
        file_(std::move(file)) {}

  // True after the last part, which is empty.
  Result<bool> add(const std::vector<SharedBytes>& parts, const Digest& hash) {
    if (!writer_) {
      auto writer = SealedFileWriter::create(disk_, key_, file_, cipher_);
      TERCET_TRY(writer);
      writer_ = std::move(*writer);
      restorer_.emplace(spec_);
    }
    for (const SharedBytes& part : parts) {
      if (part.empty()) return finish(hash).map([] { return true; });
      const std::optional<SharedBytes> piece = joiner_.add(part);
      if (!piece) continue;
      const auto delta = decode<Delta>(*piece);
      if (!delta) return fail("a piece is malformed");
      TERCET_TRY(restorer_->apply(*delta));
      TERCET_TRY(writer_->add(piece->view()));
    }
    return false;
  }

  // After the last part.
  const cold::PageHash& cold_root() const { return cold_root_; }

  void dispose() {
    restorer_.reset();
    if (writer_) writer_->abandon();
  }

 private:
  Result<> finish(const Digest& hash) {
    if (!restorer_->has_hash(hash)) return fail("it does not have the hash that its host named");
    cold_root_ = restorer_->cold_root();
    TERCET_TRY(writer_->finish());
    writer_.reset();
    return {};
  }

  Disk& disk_;
  const Secret key_;
  const Cipher cipher_;
  const GuestSpec spec_;
  const std::string file_;
  host::PartJoiner joiner_;
  std::optional<replica::Restorer> restorer_;
  std::optional<SealedFileWriter> writer_;
  cold::PageHash cold_root_;
};

SnapshotFetch::SnapshotFetch(Loop& loop, Network& network, ArchiveStore& store,
                             const GuestSpec& spec, const Member& supplier, Index at_least,
                             std::function<bool(size_t)> take_room, Done done)
    : loop_(loop),
      at_least_(at_least),
      take_room_(std::move(take_room)),
      done_(std::move(done)),
      base_{.spec = spec, .modules = modules_of(spec), .file = store.draw_name("snapshot")},
      import_(std::make_shared<Import>(store, spec, base_.file)),
      link_(network.connect(supplier.address, the_node(Role::kHost, supplier.host.value))),
      patience_(loop.make_timer([this] { finish(fail("its host is too slow")); })),
      allowed_until_(loop.now() + kSupplierPatience) {
  link_->start({[this](const SharedBytes& message) { on_message(message); },
                [this] {
                  link_.reset();
                  allowed_until_ = loop_.now();
                  expect_message();
                }});
  link_->send(protocol::encode_hello({supplier.host, {{spec.id, at_least}}}));
  expect_message();
}

// A job is under way only if the whole archiver ends. Its next start finds the file.
SnapshotFetch::~SnapshotFetch() {
  if (!is_importing_)
    loop_.offload(
        Lane::kBulk, [import = import_] { import->dispose(); }, [] {});
}

void SnapshotFetch::on_message(const SharedBytes& message) {
  uint64_t size = message.size();
  if (std::exchange(has_header_, true)) {
    base_.size += size;
    parts_.push_back(message);
  } else if (const auto header = decode_message<host::TransferHeader>(message)) {
    base_.checkpoint = header->checkpoint;
    base_.taken = loop_.wall_time();
    size = header->core_size / 32;  // The host checks all of its core before it sends any.
  }
  // An earlier revision may have had larger limits.
  const bool is_sound =
      base_.checkpoint.index >= at_least_ && parts_.size() <= host::kPartsInFlight &&
      base_.size <= 4 * host::room_for_snapshot(base_.spec) && take_room_(message.size());
  allowed_until_ += static_cast<int64_t>(size) * kSupplierPatiencePerByte;
  if (!is_sound) {
    link_.reset();
    parts_.clear();
    allowed_until_ = loop_.now();
  }
  import_parts();
}

void SnapshotFetch::expect_message() {
  constexpr Duration kLongestSilence = 5s;
  if (is_importing_) return patience_->cancel();
  patience_->set(std::min(allowed_until_, loop_.now() + kLongestSilence));
}

void SnapshotFetch::import_parts() {
  if (is_importing_ || parts_.empty()) return expect_message();
  is_importing_ = true;
  patience_->cancel();
  const size_t count = parts_.size();
  offload(
      loop_, Lane::kBulk,
      [import = import_, parts = std::exchange(parts_, {}), hash = base_.checkpoint.hash] {
        return import->add(parts, hash);
      },
      lifetime_.guard([this, count, began = loop_.now()](const Result<bool>& is_whole) {
        is_importing_ = false;
        if (!is_whole) return finish(tl::unexpected(is_whole.error()));
        base_.cold.ref.hash = import_->cold_root();
        if (*is_whole) return finish(base_);
        if (link_) allowed_until_ += loop_.now() - began;
        for (size_t part = 0; link_ && part < count; ++part) link_->send({});
        import_parts();
      }));
}

void SnapshotFetch::finish(Result<ReplayBase> result) {
  link_.reset();
  patience_->cancel();
  std::exchange(done_, nullptr)(std::move(result));
}

}  // namespace tercet::archive
