// The management API: each verb's route, who may use it, and the types of its body and its answer.
// A command uses one by client::Cluster::call, and the leader serves it by ManagementApi::serve, so
// the two cannot disagree. docs/openapi.yaml describes them for users, and a test compares that.
#pragma once

#include <string>
#include <vector>

#include "cluster/api/credentials.h"
#include "cluster/api/file_access.h"
#include "cluster/api/history.h"
#include "cluster/api/rebuild.h"
#include "cluster/api/requests.h"
#include "cluster/api/route.h"
#include "cluster/api/status.h"
#include "cluster/api/usage.h"
#include "common/base/bytes.h"
#include "common/spec/quota.h"

namespace tercet::api {

struct NoBody {};

// Both types travel as JSON, except that Bytes travel as they are. A void answer is a 204.
template <class Body, class Answer = void>
struct ApiVerb : AdminRoute {};

// The detail with which a node's GET /health fails once that node has been told to stop.
constexpr std::string_view kNodeIsStopping = "it is stopping";

namespace verbs {

using enum Audience;
using enum BodySize;
template <class T>
using List = std::vector<T>;

// The cluster
constexpr ApiVerb<NoBody> kLeader{{"GET", "/v1/leader", kTenantsAndViewersToo}};
constexpr ApiVerb<NoBody, ClusterView> kStatus{{"GET", "/v1/status", kTenantsAndViewersToo}};
constexpr std::string_view kOnlyGateways = "?only=gateways";  // A query of kStatus.
constexpr ApiVerb<NoBody, List<ScrapeTarget>> kTargets{{"GET", "/v1/targets", kViewersToo}};
constexpr ApiVerb<NoBody, Bytes> kPageFile{{"GET", "/page/*", kViewersToo}};
constexpr ApiVerb<NoBody, List<BookView>> kHistoryBooks{{"GET", "/v1/history", kTenantsToo}};
constexpr ApiVerb<NoBody, List<ActionView>> kHistoryPage{{"GET", "/v1/history/*", kTenantsToo}};

// Guests. The body of the first two is a DeployRequest or an UpgradeRequest, with a member "wasm".
constexpr ApiVerb<Bytes, GuestView> kDeploy{{"POST", "/v1/guests", kTenantsToo, kUpload}};
constexpr ApiVerb<Bytes, GuestView> kUpgrade{
    {"POST", "/v1/guests/*/upgrade", kTenantsToo, kUpload}};
constexpr ApiVerb<NoBody, GuestView> kGuest{{"GET", "/v1/guests/*", kTenantsToo}};
constexpr ApiVerb<StopRequest> kStop{{"DELETE", "/v1/guests/*", kTenantsToo}};
constexpr ApiVerb<StopRequest> kStopProtected{{"DELETE", "/v1/protected-guests/*", kTenantsToo}};
constexpr ApiVerb<NoBody, List<LogEntry>> kLogs{{"GET", "/v1/guests/*/logs", kTenantsToo}};
constexpr ApiVerb<NoBody, UsageView> kUsage{{"GET", "/v1/guests/*/usage", kTenantsToo}};
constexpr ApiVerb<NoBody, Bytes> kGuestMetrics{{"GET", "/v1/guests/*/metrics", kTenantsToo}};
constexpr ApiVerb<NoBody, List<GuestScrapeTarget>> kGuestTargets{
    {"GET", "/v1/guest-targets", kTenantsToo}};
constexpr ApiVerb<NoBody, Bytes> kDecisions{{"GET", "/v1/guests/*/decisions", kViewersToo}};
constexpr ApiVerb<NoBody, DeadlineTrialsView> kDeadlines{
    {"GET", "/v1/guests/*/deadlines", kViewersToo}};

// Backups. A piece's name is ID.OFFSET.
constexpr ApiVerb<NoBody, Parcel> kBackUp{{"POST", "/v1/guests/*/backup", kTenantsToo}};
constexpr ApiVerb<NoBody, Bytes> kDownloadPiece{{"GET", "/v1/downloads/*", kTenantsToo}};
constexpr ApiVerb<Bytes> kUploadPiece{{"PUT", "/v1/uploads/*", kTenantsToo, kUpload}};
constexpr ApiVerb<Bytes, GuestView> kRestore{
    {"POST", "/v1/uploads/*/restore", kTenantsToo, kUpload}};
constexpr ApiVerb<NoBody> kRestorable{{"GET", "/v1/guests/*/restorable", kTenantsToo}};
constexpr ApiVerb<NoBody> kFinalBackup{{"GET", "/v1/final-backups/*", kTenantsToo}};

// The archive
constexpr ApiVerb<ArchiveRestoreRequest, GuestView> kRestoreFromArchive{
    {"POST", "/v1/archive/guests/*/restore", kTenantsToo}};
constexpr ApiVerb<NoBody, List<ArchivedGuestView>> kRestoreSite{{"POST", "/v1/archive/site"}};
constexpr ApiVerb<NoBody, FileTicket> kFileTicket{{"GET", "/v1/guests/*/file-ticket", kTenantsToo}};
constexpr ApiVerb<NoBody, HeldCallsView> kHeldCalls{{"GET", "/v1/guests/*/calls", kTenantsToo}};
constexpr ApiVerb<CallDecisions, HeldCallsView> kDecideCall{
    {"POST", "/v1/guests/*/calls", kTenantsToo}};
constexpr ApiVerb<HoldRequest> kBeginReview{{"PUT", "/v1/guests/*/review", kTenantsToo}};
constexpr ApiVerb<HoldRequest> kEndReview{{"DELETE", "/v1/guests/*/review", kTenantsToo}};
constexpr ApiVerb<HoldRequest> kDrainGuest{{"PUT", "/v1/guests/*/drain", kTenantsToo}};
constexpr ApiVerb<NoBody> kAcceptKeys{{"POST", "/v1/guests/*/accept-keys", kTenantsToo}};

// Operating
constexpr ApiVerb<MoveRequest, GuestView> kMove{{"POST", "/v1/guests/*/move"}};
constexpr ApiVerb<NoBody> kForceRecovery{{"POST", "/v1/guests/*/recover"}};
constexpr ApiVerb<NoBody> kSalvage{{"POST", "/v1/guests/*/salvage"}};
constexpr ApiVerb<NoBody> kDrain{{"PUT", "/v1/hosts/*/drain"}};
constexpr ApiVerb<NoBody> kDrainForRoll{{"PUT", "/v1/hosts/*/roll"}};
constexpr ApiVerb<NoBody> kUndrain{{"DELETE", "/v1/hosts/*/drain"}};
constexpr std::string_view kOnlyRolls = "?only=roll";  // A query of kUndrain.
constexpr ApiVerb<NoBody> kForget{{"DELETE", "/v1/nodes/*"}};
constexpr ApiVerb<NoBody> kForgetNeeded{{"DELETE", "/v1/needed-nodes/*"}};
constexpr ApiVerb<NoBody> kDiscardKept{{"DELETE", "/v1/kept/*"}};
constexpr ApiVerb<RebuildRequest, RebuildView> kRebuild{{"POST", "/v1/rebuild"}};
constexpr ApiVerb<Quota> kSetQuota{{"PUT", "/v1/tenants/*/quota"}};
constexpr ApiVerb<NoBody, List<QuotaLineView>> kQuota{{"GET", "/v1/tenants/*/quota", kTenantsToo}};

// Credentials. A tenant's next token works beside its last, where any other replaces them all.
constexpr ApiVerb<NoBody, Token> kIssueToken{{"POST", "/v1/tenants/*/token"}};
constexpr ApiVerb<NoBody, Token> kIssueNextToken{{"POST", "/v1/tenants/*/next-token"}};
constexpr ApiVerb<NoBody> kEndFormerToken{{"DELETE", "/v1/tenants/*/former-token"}};
constexpr ApiVerb<NoBody> kRevokeToken{{"DELETE", "/v1/tenants/*/token"}};
constexpr ApiVerb<CallerTokenRequest> kSetCallerToken{
    {"PUT", "/v1/guests/*/caller-token", kTenantsToo}};
constexpr ApiVerb<NoBody> kOpenToCallers{{"DELETE", "/v1/guests/*/caller-token", kTenantsToo}};
constexpr ApiVerb<NoBody> kCloseToCallers{{"POST", "/v1/guests/*/close", kTenantsToo}};
constexpr ApiVerb<Token> kNameFormerCallerToken{
    {"POST", "/v1/guests/*/retired-caller-tokens", kTenantsToo}};
constexpr ApiVerb<NoBody> kEndFormerCallerToken{
    {"DELETE", "/v1/guests/*/former-caller-token", kTenantsToo}};
constexpr ApiVerb<NoBody, List<std::string>> kRevokedNodes{{"GET", "/v1/revoked"}};
constexpr ApiVerb<NoBody> kRevokeNode{{"PUT", "/v1/revoked/*"}};
constexpr ApiVerb<NoBody> kRevokeNeeded{{"PUT", "/v1/needed-nodes/*/revoked"}};
constexpr ApiVerb<RotationNote> kNoteRotation{{"POST", "/v1/rotations"}};

// etcd. A controller answers these even if it does not lead.
constexpr ApiVerb<NoBody, List<NodeCounters>> kEtcdCounters{{"GET", "/v1/etcd"}};
constexpr ApiVerb<NoBody, List<EtcdHealthView>> kEtcdHealth{{"GET", "/v1/etcd/health"}};
constexpr ApiVerb<NoBody, List<EtcdCredentialsView>> kEtcdCredentials{
    {"GET", "/v1/etcd/credentials"}};

}  // namespace verbs
}  // namespace tercet::api
