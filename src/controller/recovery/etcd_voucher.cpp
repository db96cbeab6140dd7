#include "controller/recovery/etcd_voucher.h"

namespace tercet::controller {

// A leader that etcd has not lately confirmed may be that of an etcd which has been replaced.
void EtcdVoucher::on_question(const GatewayId& from, bool is_leader_confirmed) {
  const cluster::Vouch answer{is_leader_confirmed ? vouched_from_ : 0};
  detector_.send(Role::kGateway, from.value, answer);
  if (answer.from == 0) askers_.insert(from);
}

void EtcdVoucher::vouch() {
  is_committing_ = true;
  chain_.when_committed([this](const Outcome<>& committed) {
    is_committing_ = false;
    if (!committed) return;
    vouched_from_ = routes_revision_;
    for (const GatewayId& gateway : std::exchange(askers_, {}))
      detector_.send(Role::kGateway, gateway.value, cluster::Vouch{vouched_from_});
  });
}

}  // namespace tercet::controller
