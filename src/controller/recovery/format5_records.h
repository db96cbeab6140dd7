// The leader's dealings with cluster/records/format5_records.h.
//
// It reads them into the register: etcd's own, until the archivers have the register, and those of
// lost clusters that archivers have kept. While the cluster has format 5 it also writes them, since
// the next leader may be of the last release. After that it deletes them.
#pragma once

#include "controller/past/successions.h"

namespace tercet::controller {

class Format5Records {
 public:
  struct Parts {
    const cluster::Mirror& mirror;
    CommitChain& chain;
    ClusterState& state;
    const ArchiverSets& archivers;
    Register& records;
    Successions& successions;
  };

  Format5Records(const cluster::Context& context, const Parts& parts);

  // With each change of etcd that no leader has made.
  void follow(const Store::Item& item);
  void tick();

  // Whether most of that set have told of their former sites.
  bool was_read(const ArchiverSets::Set& set) const;
  // Reads the former sites that the register's origins do not cover, and returns an origin for
  // each. Requires: this leader has claimed the register, so that no other copy replaces it.
  std::vector<std::string> read_former_sites();
  // By guest and witness, the lineages that are later than those of an old etcd.
  const auto& remembered() const { return remembered_; }

 private:
  bool is_in_use() const { return !format_rules::has_register(parts_.state.format()); }
  void read_etcd();
  void read_record(const std::string& key, const Bytes& value);
  void ask_archivers();
  void note_site(archive::SiteRecords site);
  bool is_unread(const archive::SiteRecords& site) const;
  void read_sites();
  void read_lasting(const std::string& key, const Bytes& value);
  Bytes with_next_version(const std::optional<Bytes>& present, ByteView printed) const;
  void write_succession(GuestId id, const cluster::SuccessionRecord& record);
  void write_stop(const cluster::GuestRecord& guest);
  void delete_from_etcd();

  const cluster::Context& context_;
  const Parts parts_;
  bool is_reading_ = false;  // What is read is not written back.
  bool has_news_ = false;
  bool are_deleted_ = false;
  std::map<GuestId, std::map<std::string, Lineage>> remembered_;
  std::map<ArchiverAddress, std::unique_ptr<archive::ArchiverPoll>> polls_;
  // With the revision at which it had registered. A later process may have another folder.
  std::map<ArchiverAddress, Store::Revision> told_;
  std::map<std::string, archive::SiteRecords> sites_;  // The latest copy of each.
  std::set<GuestId> unlisted_;  // Successions that only an older copy of a site has listed.
  RealTime next_poll_;
};

}  // namespace tercet::controller
