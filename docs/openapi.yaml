openapi: 3.1.0
info:
  title: Tercet
  version: "1"
  license: {name: Apache 2.0, identifier: Apache-2.0}
  description: |
    Each operation's tags say which ports have it. `client` is a gateway's client port, and the
    others are admin ports. Only the leading controller answers the management API: the others send
    307 to it. `tests/ops/test_openapi.py` holds this file against running nodes.
servers:
  - {url: "http://127.0.0.1:8080", description: "A client port. `tercet status --json` gives every node's `admin_url`."}
tags:
  - {name: client, description: A gateway's client port.}
  - {name: controller, description: A controller's admin port.}
  - {name: gateway, description: A gateway's admin port.}
  - {name: host, description: A host's admin port.}
security: [operator: []]

paths:
  /g/{guest}/{path}:
    parameters:
      - $ref: "#/components/parameters/guest"
      - {name: path, in: path, required: true, schema: {type: string}, description: "The guest's own, with any slashes and query."}
      - name: Idempotency-Key
        in: header
        schema: {type: string, maxLength: 257}
        description: Up to 255 bytes, quoted or bare. A repeat gets the first reply, and the guest does not see it.
      - name: Prefer
        in: header
        schema: {type: string, examples: [respond-async]}
        description: With a key, `respond-async` gets 202 once the input is saved. Repeat without it for the reply. A halted guest ignores it.
    post:
      summary: Call a guest. Every other method works in the same way.
      description: Any gateway takes it, by HTTP/1.1 or HTTP/2. A guest with a host name of its own also has every path of that host.
      operationId: callGuest
      tags: [client]
      security: [{}, caller: []]
      requestBody: {content: {"*/*": {}}, description: At most 16 MiB.}
      responses:
        "202": {description: "Saved on two hosts, with `Preference-Applied: respond-async`. Its key may yet be refused.", content: {text/plain: {}}}
        "400": {$ref: "#/components/responses/Problem", description: The request or its key is malformed.}
        "401": {$ref: "#/components/responses/Problem", description: The guest needs its callers' token.}
        "404": {$ref: "#/components/responses/Problem", description: There is no such guest.}
        "408": {$ref: "#/components/responses/Problem", description: "The request took too long to arrive."}
        "409": {$ref: "#/components/responses/Problem", description: "The first request with this key is saved, but unanswered."}
        "410": {$ref: "#/components/responses/Problem", description: "The key's reply is remembered no more, or it is a UUIDv7 older than the keys that are."}
        "413": {$ref: "#/components/responses/Problem", description: The body is too long.}
        "414": {$ref: "#/components/responses/Problem", description: "The URL is too long."}
        "421": {$ref: "#/components/responses/Problem", description: This gateway is dedicated to another tenant.}
        "422": {$ref: "#/components/responses/Problem", description: The key was used with another request or with other credentials.}
        "423": {$ref: "#/components/responses/Problem", description: "The guest was restored to an earlier state, and cannot tell whether the key was used."}
        "429": {$ref: "#/components/responses/Problem", description: Over the rate limit or the allowance of bytes. Not saved. See `Retry-After`.}
        "431": {$ref: "#/components/responses/Problem", description: "The headers are too long."}
        "500": {$ref: "#/components/responses/Problem", description: "The request crashed the guest, and was undone."}
        "501": {$ref: "#/components/responses/Problem", description: The Transfer-Encoding is not `chunked`.}
        "502": {$ref: "#/components/responses/Problem", description: The guest gave no reply that HTTP allows.}
        "503": {$ref: "#/components/responses/Problem", description: "Not saved. With no `Retry-After`, the guest has halted or has no room for this kind of key."}
        "504": {$ref: "#/components/responses/Problem", description: The outcome is unknown. Repeat with the same key.}
        "505": {$ref: "#/components/responses/Problem", description: "The version of HTTP is not 1.0, 1.1 or 2."}
        default:
          description: The guest's voted reply. It may have any status, those above included.
          headers:
            Idempotent-Replayed: {schema: {const: "true"}, description: The reply is that of an earlier request.}
            Server-Timing: {schema: {type: string}, description: "`held;dur=MS`, if the schedule held the reply for a tick or more beyond its deadline."}
            Tercet-Gateway: {schema: {type: string}, description: "If the request was passed on, the URL of the guest's own gateway."}
          content: {"*/*": {}}

  /v1/leader:
    get:
      summary: Find out whether this controller leads.
      operationId: findLeader
      tags: [controller]
      security: [operator: [], tenant: [], viewer: []]
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/status:
    get:
      summary: The nodes and the guests.
      operationId: getStatus
      tags: [controller]
      security: [operator: [], tenant: [], viewer: []]
      parameters:
        - name: only
          in: query
          description: Lists only the gateways and the controllers, which costs the leader little. The rest is empty or zero.
          schema: {type: string, enum: [gateways]}
      responses:
        "200":
          description: A tenant gets the second form, with its own guests.
          content: {application/json: {schema: {oneOf: [{$ref: "#/components/schemas/Status"}, {$ref: "#/components/schemas/TenantStatus"}]}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guests:
    post:
      summary: Start a guest, and wait until it serves.
      description: >-
        It also waits, for 3 s at most, until the guest first waits for an event. A guest that traps or exits meanwhile
        is returned with the state `halted` and the reason. Its tenant's next deployment of that name replaces a guest
        that halted before it ever waited.
      operationId: deployGuest
      tags: [controller]
      security: [operator: [], tenant: []]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Deployment"}}}}
      responses:
        "200":
          description: The guest.
          content: {application/json: {schema: {oneOf: [{$ref: "#/components/schemas/Guest"}, {$ref: "#/components/schemas/TenantGuest"}]}}}
        "400": {$ref: "#/components/responses/Problem", description: The module or a setting is refused.}
        "409": {$ref: "#/components/responses/Problem", description: The name is taken.}
        "507": {$ref: "#/components/responses/Problem", description: No three hosts may take it.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guests/{guest}:
    parameters: [$ref: "#/components/parameters/guest"]
    get:
      summary: One guest.
      operationId: getGuest
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "200":
          description: The guest.
          content: {application/json: {schema: {oneOf: [{$ref: "#/components/schemas/Guest"}, {$ref: "#/components/schemas/TenantGuest"}]}}}
        "404": {$ref: "#/components/responses/Problem", description: There is none or it is another tenant's.}
        default: {$ref: "#/components/responses/Refusal"}
    delete:
      summary: Stop a guest, and delete all that its hosts saved. Its archivers keep it for a day.
      operationId: stopGuest
      parameters: [{name: force, in: query, schema: {type: boolean}, description: Even if its archivers lack some of what it confirmed.}]
      requestBody: {required: false, content: {application/json: {schema: {$ref: "#/components/schemas/Stop"}}}}
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "204": {description: "The guest can confirm nothing more, and is deleted."}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guests/{guest}/upgrade:
    parameters: [$ref: "#/components/parameters/guest"]
    post:
      summary: Give a guest new code or settings, and wait for the outcome.
      operationId: upgradeGuest
      tags: [controller]
      security: [operator: [], tenant: []]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Upgrade"}}}}
      responses:
        "200":
          description: The new program has taken over.
          content: {application/json: {schema: {oneOf: [{$ref: "#/components/schemas/Guest"}, {$ref: "#/components/schemas/TenantGuest"}]}}}
        "400": {$ref: "#/components/responses/Problem", description: The module or a setting is refused.}
        "422": {$ref: "#/components/responses/Problem", description: "It was tried, and the old program goes on. Or the new one has taken over, but the callers' token that came with it is not in force: the text says which."}
        "507": {$ref: "#/components/responses/Problem", description: One of its hosts has no room for the new limits.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/protected-guests/{guest}:
    parameters: [$ref: "#/components/parameters/guest"]
    delete:
      summary: Stop a guest even if it is protected.
      operationId: stopProtectedGuest
      parameters: [{name: force, in: query, schema: {type: boolean}, description: Even if its archivers lack some of what it confirmed.}]
      requestBody: {required: false, content: {application/json: {schema: {$ref: "#/components/schemas/Stop"}}}}
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guests/{guest}/backup:
    parameters: [$ref: "#/components/parameters/guest"]
    post:
      summary: Make a backup, which then waits for 30 s to be downloaded.
      description: A tenant may make ten of a guest at once, and then one a minute. Any more get 429.
      operationId: backUpGuest
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "200":
          description: The file, as docs/formats.md describes it, is ready.
          content: {application/json: {schema: {$ref: "#/components/schemas/Parcel"}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/downloads/{piece}:
    parameters: [{name: piece, in: path, required: true, description: "ID.OFFSET", schema: {type: string}}]
    get:
      summary: Up to 2 MiB of a backup. Its last piece ends the download.
      operationId: download
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "200": {description: The bytes., content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/uploads/{piece}:
    parameters: [{name: piece, in: path, required: true, description: "ID.OFFSET, or ID.OFFSET.SIZE for over 700 MiB", schema: {type: string}}]
    put:
      summary: The next 2 MiB or less of a backup's state, under an id of the caller's choice.
      operationId: upload
      tags: [controller]
      security: [operator: [], tenant: []]
      requestBody: {required: true, content: {application/octet-stream: {}}}
      responses:
        "204": {description: Taken.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/uploads/{id}/restore:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    post:
      summary: Start a guest from the state that was uploaded, and wait until it serves.
      operationId: restoreGuest
      tags: [controller]
      security: [operator: [], tenant: []]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Deployment"}}}}
      responses:
        "200":
          description: The guest.
          content: {application/json: {schema: {oneOf: [{$ref: "#/components/schemas/Guest"}, {$ref: "#/components/schemas/TenantGuest"}]}}}
        "400": {$ref: "#/components/responses/Problem", description: "The state, the module or a setting is refused."}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guests/{guest}/logs:
    parameters: [$ref: "#/components/parameters/guest"]
    get:
      summary: A guest's newest voted stdout and stderr.
      operationId: getLogs
      parameters: [{name: after, in: query, schema: {type: string}, description: "Only what follows the entry with this cursor. An empty one stands for the start."}]
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/LogEntry"}}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guests/{guest}/usage:
    parameters: [$ref: "#/components/parameters/guest"]
    get:
      summary: A guest's answers by status and by second, and its use of its clock.
      operationId: getUsage
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "200":
          description: Since it came to its gateway.
          content: {application/json: {schema: {$ref: "#/components/schemas/Usage"}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guests/{guest}/metrics:
    parameters: [$ref: "#/components/parameters/guest"]
    get:
      summary: A guest's answers, calls, clock, memory and store.
      operationId: getGuestMetrics
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "200":
          description: In Prometheus's text format.
          content: {text/plain: {}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guest-targets:
    get:
      summary: A tenant's guests, for Prometheus's HTTP service discovery.
      operationId: getGuestTargets
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "200":
          description: Each is scraped through the leader. The operator gets 400.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/GuestTarget"}}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guests/{guest}/decisions:
    parameters: [$ref: "#/components/parameters/guest"]
    get:
      summary: A guest's newest batches, with their proposals and medians.
      operationId: getDecisions
      tags: [controller]
      security: [operator: [], viewer: []]
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Decision"}}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guests/{guest}/deadlines:
    parameters: [$ref: "#/components/parameters/guest"]
    get:
      summary: How often a guest would have slipped at other deadlines, and without each of its hosts.
      operationId: getDeadlines
      tags: [controller]
      security: [operator: [], viewer: []]
      responses:
        "200":
          description: Totals for this epoch. `tercet deadline` compares two of them.
          content: {application/json: {schema: {$ref: "#/components/schemas/DeadlineTrials"}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guests/{guest}/move:
    parameters: [$ref: "#/components/parameters/guest"]
    post:
      summary: Give a guest to another gateway.
      operationId: moveGuest
      tags: [controller]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Move"}}}}
      responses:
        "200":
          description: The guest, once it serves there.
          content: {application/json: {schema: {$ref: "#/components/schemas/Guest"}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guests/{guest}/recover:
    parameters: [$ref: "#/components/parameters/guest"]
    post:
      summary: Let a guest go on from too few seats. Acknowledged inputs may be lost.
      operationId: forceRecovery
      tags: [controller]
      responses:
        "204": {description: Done.}
        "409": {$ref: "#/components/responses/Problem", description: "It is not waiting to recover, or its gateway can still fill its seats."}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guests/{guest}/salvage:
    parameters: [$ref: "#/components/parameters/guest"]
    post:
      summary: Let a forced recovery go on without the archive, only so that a backup can start a fork. The operator's restore of a file then replaces the guest.
      operationId: salvage
      tags: [controller]
      responses:
        "204": {description: Done. The guest never serves again.}
        "409": {$ref: "#/components/responses/Problem", description: No forced recovery waits for its archive.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/hosts/{host}/drain:
    parameters: [{name: host, in: path, required: true, schema: {type: string}}]
    put:
      summary: Begin to move a host's replicas away.
      operationId: drainHost
      tags: [controller]
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Refusal"}
    delete:
      summary: Let it take replicas again.
      operationId: undrainHost
      tags: [controller]
      parameters:
        - name: only
          in: query
          description: Changes nothing unless the drain is a roll's.
          schema: {type: string, enum: [roll]}
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/hosts/{host}/roll:
    parameters: [{name: host, in: path, required: true, schema: {type: string}}]
    put:
      summary: Drain a host for a roll, so that a repeat of that roll undoes it.
      operationId: drainHostForRoll
      tags: [controller]
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/nodes/{id}:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    delete:
      summary: Remove a node that is gone for good.
      operationId: forgetNode
      tags: [controller]
      responses:
        "204": {description: Done.}
        "409": {$ref: "#/components/responses/Problem", description: "It is still up, or most of a guest's seats would be forgotten."}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/needed-nodes/{id}:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    delete:
      summary: The same, even if most of a guest's seats would then be forgotten.
      operationId: forgetNeededNode
      tags: [controller]
      responses:
        "204": {description: Done.}
        "409": {$ref: "#/components/responses/Problem", description: It is still up.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/kept/{id}:
    parameters: [{name: id, in: path, required: true, schema: {type: integer}}]
    delete:
      summary: Have hosts delete the replicas of this guest that they keep although etcd does not list them.
      operationId: discardKept
      tags: [controller]
      responses:
        "204": {description: The hosts will.}
        "404": {$ref: "#/components/responses/Problem", description: No host keeps one.}
        "409": {$ref: "#/components/responses/Problem", description: They may be the newest replicas of a guest that waits.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/archive/guests/{guest}/restore:
    parameters: [{name: guest, in: path, required: true, schema: {type: string}}]
    post:
      summary: Fence the guest that last had this name, and continue it from the archive.
      description: It answers once the guest serves. See backups.md.
      operationId: restoreFromArchive
      tags: [controller]
      security: [operator: [], tenant: []]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ArchiveRestore"}}}}
      responses:
        "200":
          description: The continuation.
          content: {application/json: {schema: {$ref: "#/components/schemas/Guest"}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guests/{guest}/file-ticket:
    parameters: [{name: guest, in: path, required: true, schema: {type: string}}]
    get:
      summary: A ticket for the guest's files, with which `tercet cp` calls a gateway. It lasts a minute.
      description: Give one parameter, with a path below /data in lower-case hex, and the ticket allows only that.
      parameters:
        - {name: list, in: query, schema: {type: string}}
        - {name: read, in: query, schema: {type: string}}
        - {name: write, in: query, schema: {type: string}}
        - {name: remove, in: query, schema: {type: string}}
      operationId: getFileTicket
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "200":
          description: The ticket, and where to use it.
          content: {application/json: {schema: {$ref: "#/components/schemas/FileTicket"}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/hosted/{id}/file-ticket:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    get:
      summary: A ticket for the guest's files, with which `tercet cp` calls a gateway. It lasts a minute.
      description: Give one parameter, with a path below /data in lower-case hex, and the ticket allows only that.
      parameters:
        - {name: list, in: query, schema: {type: string}}
        - {name: read, in: query, schema: {type: string}}
        - {name: write, in: query, schema: {type: string}}
        - {name: remove, in: query, schema: {type: string}}
      operationId: getHostedFileTicket
      tags: [gateway]
      responses:
        "200":
          description: The ticket, and where to use it.
          content: {application/json: {schema: {$ref: "#/components/schemas/FileTicket"}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guests/{guest}/calls:
    parameters: [{name: guest, in: path, required: true, schema: {type: string}}]
    get:
      summary: The calls that are held while the guest awaits review.
      operationId: getHeldCalls
      parameters: [{name: after, in: query, schema: {type: integer}, description: List only calls with higher numbers.}]
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "200":
          description: The oldest hundred.
          content: {application/json: {schema: {$ref: "#/components/schemas/HeldCalls"}}}
        default: {$ref: "#/components/responses/Refusal"}
    post:
      summary: Send held calls, or give the guest responses for them.
      operationId: decideCall
      tags: [controller]
      security: [operator: [], tenant: []]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CallDecisions"}}}}
      responses:
        "200":
          description: Those that are still held.
          content: {application/json: {schema: {$ref: "#/components/schemas/HeldCalls"}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/hosted/{id}/calls:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    get:
      summary: The calls that are held while the guest awaits review.
      operationId: getHostedCalls
      tags: [gateway]
      responses:
        "200":
          description: The oldest hundred.
          content: {application/json: {schema: {$ref: "#/components/schemas/HeldCalls"}}}
        default: {$ref: "#/components/responses/Refusal"}
    post:
      summary: Send held calls, or give the guest responses for them.
      operationId: decideHostedCall
      tags: [gateway]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CallDecisions"}}}}
      responses:
        "200":
          description: Those that are still held.
          content: {application/json: {schema: {$ref: "#/components/schemas/HeldCalls"}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guests/{guest}/review:
    parameters: [{name: guest, in: path, required: true, schema: {type: string}}]
    put:
      summary: Refuse the guest's requests, and hold its calls and replies.
      operationId: beginReview
      requestBody: {required: false, content: {application/json: {schema: {$ref: "#/components/schemas/Hold"}}}}
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Refusal"}
    delete:
      summary: Let the guest serve, and send any call that is still held.
      operationId: endReview
      requestBody: {required: false, content: {application/json: {schema: {$ref: "#/components/schemas/Hold"}}}}
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guests/{guest}/drain:
    parameters: [{name: guest, in: path, required: true, schema: {type: string}}]
    put:
      summary: Refuse the guest's requests, and let its open work end.
      operationId: drainGuest
      requestBody: {required: false, content: {application/json: {schema: {$ref: "#/components/schemas/Hold"}}}}
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guests/{guest}/restorable:
    parameters: [{name: guest, in: path, required: true, schema: {type: string}}]
    get:
      summary: Whether the caller's quota and the operator's rules would let it restore the guest after a stop.
      operationId: checkRestorable
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "204": {description: They would.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/final-backups/{state}:
    parameters: [{name: state, in: path, required: true, schema: {type: string}}]
    get:
      summary: Whether a guest was stopped with that final_state.
      operationId: findFinalBackup
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "204": {description: One was.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guests/{guest}/accept-keys:
    parameters: [{name: guest, in: path, required: true, schema: {type: string}}]
    post:
      summary: Let a released fork take an ordinary key that it does not know for a new one.
      operationId: acceptKeys
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/archive/site:
    post:
      summary: List the guests that the register has and this etcd lacks.
      operationId: restoreSite
      tags: [controller]
      responses:
        "200":
          description: The guests that are yet to be restored here.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/ArchivedGuest"}}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/rebuild:
    post:
      summary: One round of putting back the guests that hosts keep and etcd does not list.
      description: |
        For the next ten minutes, hosts may join with disks that this etcd does not know. Repeat it while any guest is
        `pending`. See backups.md.
      operationId: rebuild
      tags: [controller]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RebuildRequest"}}}
      responses:
        "200":
          description: What became of each such guest.
          content: {application/json: {schema: {$ref: "#/components/schemas/Rebuild"}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/tenants/{tenant}/token:
    parameters: [{name: tenant, in: path, required: true, schema: {type: string}}]
    post:
      summary: Make a tenant's token, in place of any earlier one.
      operationId: issueToken
      tags: [controller]
      responses:
        "200":
          description: It is shown only this once.
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Refusal"}
    delete:
      summary: Revoke it. The tenant's guests keep running.
      operationId: revokeToken
      tags: [controller]
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/tenants/{tenant}/quota:
    parameters: [{name: tenant, in: path, required: true, schema: {type: string}}]
    get:
      summary: What a tenant may have, and has. A tenant may ask only for its own, and may write "-" for its name.
      operationId: getQuota
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "200":
          description: One line for each kind of limit.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/QuotaLine"}}}}
        default: {$ref: "#/components/responses/Refusal"}
    put:
      summary: Change a tenant's quota. What is left out stays.
      operationId: setQuota
      tags: [controller]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/QuotaChange"}}}}
      responses:
        "204": {description: "Done. Guests that are running stay, even if they are more."}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/tenants/{tenant}/next-token:
    parameters: [{name: tenant, in: path, required: true, schema: {type: string}}]
    post:
      summary: Make a tenant's token, and let the present one work on.
      operationId: issueNextToken
      tags: [controller]
      responses:
        "200":
          description: It is shown only this once.
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/tenants/{tenant}/former-token:
    parameters: [{name: tenant, in: path, required: true, schema: {type: string}}]
    delete:
      summary: Let only the tenant's newest token work.
      operationId: endFormerToken
      tags: [controller]
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guests/{guest}/caller-token:
    parameters: [$ref: "#/components/parameters/guest"]
    put:
      summary: Change the token that a guest's callers show.
      operationId: setCallerToken
      tags: [controller]
      security: [operator: [], tenant: []]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CallerToken"}}}}
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Refusal"}
    delete:
      summary: Let anyone call the guest, with no token.
      operationId: openToCallers
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guests/{guest}/close:
    parameters: [$ref: "#/components/parameters/guest"]
    post:
      summary: Let no token work, until the guest is given one.
      operationId: closeToCallers
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guests/{guest}/retired-caller-tokens:
    parameters: [$ref: "#/components/parameters/guest"]
    post:
      summary: Name a token that callers once used, so that they can repeat what they sent with it.
      operationId: nameFormerCallerToken
      tags: [controller]
      security: [operator: [], tenant: []]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/guests/{guest}/former-caller-token:
    parameters: [$ref: "#/components/parameters/guest"]
    delete:
      summary: Let only the callers' newest token work.
      operationId: endFormerCallerToken
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/revoked:
    get:
      summary: The nodes that are revoked.
      operationId: getRevoked
      tags: [controller]
      responses:
        "200":
          description: Their ids.
          content: {application/json: {schema: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/revoked/{id}:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    put:
      summary: Shut a node out for good, whether or not the cluster knows it. Refused if that could lose acknowledged inputs.
      operationId: revokeNode
      tags: [controller]
      responses:
        "204": {description: "It is recorded. Each node says at `/v1/credentials/revoked/{id}` whether it is in force there."}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/needed-nodes/{id}/revoked:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    put:
      summary: Shut a node out for good, even if it has a guest's last copy.
      operationId: revokeNeededNode
      tags: [controller]
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/rotations:
    post:
      summary: Write a step of `tercet rotate` into the history.
      operationId: noteRotation
      tags: [controller]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/RotationNote"}}}}
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/history:
    get:
      summary: The books of the history that the caller may read.
      operationId: getBooks
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "200":
          description: By name.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Book"}}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/history/{page}:
    parameters: [{name: page, in: path, required: true, schema: {type: string}}]
    get:
      summary: Up to 100 entries of one book. A page is named BOOK.NUMBER.
      operationId: getActions
      tags: [controller]
      security: [operator: [], tenant: []]
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Action"}}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/etcd:
    get:
      summary: What etcd's members have spent.
      operationId: getEtcdCounters
      tags: [controller]
      responses:
        "200":
          description: One for each that answers.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Counters"}}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/etcd/health:
    get:
      summary: Whether each member of etcd could take part in a write.
      operationId: getEtcdHealth
      tags: [controller]
      responses:
        "200":
          description: One for each member in the controller's `--etcd`.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/EtcdHealth"}}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/etcd/credentials:
    get:
      summary: Which certificate each member of etcd shows, and which authorities it trusts.
      operationId: getEtcdCredentials
      tags: [controller]
      responses:
        "200":
          description: One for each member that the controller reaches by TLS.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/EtcdCredentials"}}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/targets:
    get:
      summary: Every node, for Prometheus's HTTP service discovery.
      operationId: getTargets
      tags: [controller]
      security: [operator: [], viewer: []]
      responses:
        "200":
          description: Those that are down too.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Target"}}}}
        default: {$ref: "#/components/responses/Refusal"}

  /page/{file}:
    parameters: [{name: file, in: path, required: true, schema: {type: string}}]
    get:
      summary: The live page, which starts at index.html.
      operationId: getPage
      tags: [controller]
      security: [operator: [], viewer: []]
      responses:
        "200":
          description: One of its files.
          content: {"*/*": {}}
        default: {$ref: "#/components/responses/Refusal"}

  /health:
    get:
      summary: Find out whether the node is ready for work.
      description: On a client port it is for load balancers. It needs no token there, and fails only while the gateway starts or stops.
      operationId: getHealth
      tags: [controller, gateway, host, client]
      security: [operator: [], viewer: []]
      responses:
        "200":
          description: It is.
          content: {text/plain: {}}
        "503": {$ref: "#/components/responses/Problem", description: "It waits for etcd or for a leader, or it is stopping."}
        default: {$ref: "#/components/responses/Refusal"}

  /metrics:
    get:
      summary: The node's metrics.
      operationId: getMetrics
      tags: [controller, gateway, host]
      security: [operator: [], viewer: []]
      responses:
        "200":
          description: In Prometheus's text format.
          content: {text/plain: {}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/counters:
    get:
      summary: What the node has spent.
      operationId: getCounters
      tags: [controller, gateway, host]
      security: [operator: [], viewer: []]
      responses:
        "200":
          description: Totals since it started.
          content: {application/json: {schema: {$ref: "#/components/schemas/Counters"}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/credentials:
    get:
      summary: Which credentials the node has in force.
      operationId: getCredentials
      tags: [controller, gateway, host]
      responses:
        "200":
          description: "`tercet rotate` compares them with the operator's copy."
          content: {application/json: {schema: {$ref: "#/components/schemas/Credentials"}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/credentials/revoked/{id}:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    get:
      summary: Whether this node has shut that one out. `tercet revoke` waits until every node has.
      operationId: checkRevocation
      tags: [controller, gateway, host]
      responses:
        "204": {description: "It has. If not, it answers 409 and reads the list from etcd again."}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/routes:
    get:
      summary: The routes of this port.
      operationId: getRoutes
      tags: [controller, gateway, host]
      responses:
        "200":
          description: Each as a method and a pattern.
          content: {application/json: {schema: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/fault:
    put:
      summary: Inject a fault in place of any earlier one. Needs --allow-inject.
      operationId: injectFault
      tags: [controller, gateway, host]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Fault"}}}}
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/recording:
    put:
      summary: Begin a new trace for an audit. Needs --record-dir.
      operationId: startRecording
      tags: [gateway, host]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                one_in: {type: integer, default: 1, description: "Only guests whose id is a multiple of this are recorded."}
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Refusal"}
    delete:
      summary: End it.
      operationId: stopRecording
      tags: [gateway, host]
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/record/{offset}:
    parameters: [{name: offset, in: path, required: true, schema: {type: integer}}]
    get:
      summary: Up to 4 MiB of the trace.
      operationId: getRecord
      tags: [gateway, host]
      responses:
        "200":
          description: A shorter piece is the last.
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/hosted/{id}/logs:
    parameters: [{name: id, in: path, required: true, schema: {type: integer}}]
    get:
      summary: The log of a guest of this gateway, for controllers to relay.
      operationId: getHostedLogs
      parameters: [{name: after, in: query, schema: {type: string}, description: "Only what follows the entry with this cursor. An empty one stands for the start."}]
      tags: [gateway]
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/LogEntry"}}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/hosted/{id}/usage:
    parameters: [{name: id, in: path, required: true, schema: {type: integer}}]
    get:
      summary: The usage of a guest of this gateway, for controllers to relay.
      operationId: getHostedUsage
      tags: [gateway]
      responses:
        "200":
          description: Since it came to this gateway.
          content: {application/json: {schema: {$ref: "#/components/schemas/Usage"}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/hosted/{id}/metrics:
    parameters: [{name: id, in: path, required: true, schema: {type: integer}}]
    get:
      summary: The metrics of a guest of this gateway, for controllers to relay.
      operationId: getHostedMetrics
      tags: [gateway]
      responses:
        "200":
          description: In Prometheus's text format.
          content: {text/plain: {}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/hosted/{id}/snapshot:
    parameters: [{name: id, in: path, required: true, schema: {type: integer}}]
    post:
      summary: Have a guest's replicas store a snapshot, for a controller that makes a backup.
      operationId: orderSnapshot
      tags: [gateway]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/SnapshotOrder"}}}}
      responses:
        "200":
          description: The index that it will have at least.
          content: {application/json: {schema: {$ref: "#/components/schemas/SnapshotOrder"}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/hosted/{id}/backed-up:
    parameters: [{name: id, in: path, required: true, schema: {type: integer}}]
    post:
      summary: Say that a backup has been made of that snapshot. With 409 it must be made again.
      operationId: concludeBackup
      tags: [gateway]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/SnapshotOrder"}}}}
      responses:
        "200":
          description: No request that waits in it has had 503 for a halt, and none will.
          content: {application/json: {schema: {$ref: "#/components/schemas/SnapshotOrder"}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/hosted/{id}/export:
    parameters: [{name: id, in: path, required: true, schema: {type: integer}}]
    post:
      summary: Make a backup's state from that snapshot, once this host has stored it.
      operationId: exportState
      tags: [host]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ExportOrder"}}}}
      responses:
        "200":
          description: It waits to be downloaded, unless only its digest was asked for.
          content:
            application/json:
              schema: {oneOf: [{$ref: "#/components/schemas/Parcel"}, {$ref: "#/components/schemas/StateOffer"}]}
        "409": {$ref: "#/components/responses/Problem", description: Another snapshot is needed.}
        "413": {$ref: "#/components/responses/Problem", description: It is too large.}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/exports/{piece}:
    parameters: [{name: piece, in: path, required: true, description: "ID.OFFSET", schema: {type: string}}]
    get:
      summary: Up to 2 MiB of that.
      operationId: downloadExport
      tags: [host]
      responses:
        "200": {description: The bytes., content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/hosted/{id}/decisions:
    parameters: [{name: id, in: path, required: true, schema: {type: integer}}]
    get:
      summary: Its decisions, likewise.
      operationId: getHostedDecisions
      tags: [gateway]
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Decision"}}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/hosted/{id}/deadlines:
    parameters: [{name: id, in: path, required: true, schema: {type: integer}}]
    get:
      summary: Its slips at other deadlines, likewise.
      operationId: getHostedDeadlines
      tags: [gateway]
      responses:
        "200":
          description: Totals for this epoch.
          content: {application/json: {schema: {$ref: "#/components/schemas/DeadlineTrials"}}}
        default: {$ref: "#/components/responses/Refusal"}

components:
  securitySchemes:
    operator: {type: http, scheme: bearer, description: The token in the cluster's cluster.json.}
    tenant: {type: http, scheme: bearer, description: From `tercet token`. It reaches only that tenant's guests.}
    viewer:
      type: http
      scheme: bearer
      description: From `tercet page` or `tercet prometheus`. It may go before the path instead, as /view/TOKEN/v1/status.
    caller: {type: http, scheme: bearer, description: The guest's `caller_token`.}

  parameters:
    guest: {name: guest, in: path, required: true, schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$"}}

  responses:
    Problem:
      description: An error of Tercet's own, as in RFC 9457.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Refusal:
      description: |
        307: ask the leader, at `Location`. 400: malformed. 401: the token is missing or wrong.
        403: not with this token. 404: no such thing. 429 and 503: nothing was done, so try again.
        504: it may have been done.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}

  # Later releases may add members, so ignore unknown ones.
  schemas:
    Problem:
      type: object
      properties:
        title: {type: string}
        status: {type: integer}
        detail: {type: string, description: "For a person."}
        error:
          type: object
          description: The same again, where payment SDKs look for it.
          properties:
            type: {enum: [invalid_request_error, authentication_error, idempotency_error, rate_limit_error, api_error]}
            message: {type: string}

    Deployment:
      type: object
      description: A tenant may raise limits only within its quota, and may not give what is marked as the operator's.
      required: [name, wasm]
      properties:
        name: {type: string}
        wasm: {type: string, description: "The module, in base64. It may first be compressed, as one Zstandard frame that states its size."}
        env: {type: array, items: {type: string}, description: "Each is KEY=VALUE."}
        allowed_calls: {type: array, items: {type: string}, description: "The origins that the guest may call, classes such as `https://*`, and its tenant's guests as `http://NAME.tercet`."}
        idempotent_origins: {type: array, items: {type: string}, description: "Each is ORIGIN or ORIGIN=HEADER: an allowed origin that acts once for each key, so that a call to it may be sent again."}
        partners: {$ref: "#/components/schemas/PartnerChanges"}
        caller_token: {type: string, minLength: 1, description: "Callers must then present it."}
        credential_headers: {type: array, items: {type: string}, description: "Headers that usually may change on a retry, but here must not."}
        key_scope: {type: array, items: {type: string}, description: "Headers each value of which has its own idempotency keys."}
        machine_code: {type: boolean, default: false, description: "It is placed only on hosts that run machine code. Give it 1664 mips."}
        protect: {type: boolean, default: false, description: "Stopping it then gets 403."}
        archive: {enum: [calls, all], default: calls, description: "What waits for the archive."}
        retention_hours: {type: integer, default: 0, description: "How far back a restore from the archive can go."}
        continues: {type: boolean, default: false, description: "For a restore: no call needs review."}
        shard: {$ref: "#/components/schemas/Shard"}
        former_tenant: {type: string, description: "For a restore by the operator that names no tenant."}
        doubt_left_s: {type: [number, "null"], description: "For a restore that continues a fork: how long it still doubts unknown keys."}
        salvaged: {type: string, description: "For a restore: as in the backup. The operator's restore replaces the guest of this instance, if a forced recovery holds it."}
        former_name: {type: string, description: "Of the guest that was backed up. What was withdrawn from it stays withdrawn."}
        caller_token_hash: {type: string, description: "For a restore that gives no token. SHA-256, in hex."}
        public_only: {type: array, items: {type: string}, description: "For a restore: the allowed origins that lead only to public addresses."}
        secrets: {type: array, items: {type: string}, description: "For a restore: the kind and name of each that the guest had."}
        encrypted_secrets: {type: string, description: "For a restore: as in the backup."}
        replicas: {type: integer, enum: [3, 4], default: 3, description: "With 4, one host's crash or pause costs it no pause. A large guest gets four unasked, where there is room."}
        restart_on_crash: {type: boolean, default: false, description: "After a crash that cannot be undone, it starts again on its files."}
        listen: {type: boolean, default: false, description: "Its requests come as HTTP/1.1, on the socket LISTEN_FD."}
        host_name: {type: string, description: "A DNS name at which the guest has the whole path. A tenant's must be under `TENANT.DOMAIN`, for a `--tenant-domain` of the controllers."}
        ignored_headers: {type: array, items: {type: string}, description: "Further headers that may change on a retry."}
        release: {enum: [scheduled, at-once, second-copy], default: scheduled, description: "The operator's. `second-copy` is the old name of `at-once`."}
        mips: {type: integer, default: 832, description: "Million instructions per virtual second."}
        memory_mib: {type: integer, default: 128}
        data_mib: {type: integer, default: 128}
        data_path: {type: string, default: /data}
        rate_limit: {type: integer, default: 10000, description: "Requests per second."}
        bandwidth_mib: {type: integer, default: 16, description: "MiB per second of large requests, and as much of the results of calls and of outputs. More wait."}
        key_limit: {type: integer, default: 300000, description: "How many idempotency keys keep their replies."}
        key_history: {type: integer, default: 5000000, description: "Room reserved for older keys. From the default up, it grows to 100 million."}
        key_lifetime_s: {type: number, default: 86400}
        tenant: {type: string, description: "The operator's."}
        "on": {type: array, items: {type: string}, description: "The operator's. Three hosts."}
        gateway: {type: string, description: "The operator's."}
        timing: {enum: [anchored, paper, none], default: anchored, description: "The operator's."}
        tick_ms: {type: [number, "null"], description: "The operator's. By default, the cluster's."}
        delay_ms: {type: [number, "null"], description: "The operator's. By default, the cluster's."}
        grace_ms: {type: [number, "null"], description: "The operator's. At least two ticks. By default, the cluster's."}
        deadline_ms: {type: [number, "null"], description: "The operator's. By default the guest has the controllers' deadline."}
        slip_burst: {type: [integer, "null"], description: "The operator's. By default, the cluster's."}
        slip_refill_ms: {type: [number, "null"], description: "The operator's. By default, the cluster's."}

    Upgrade:
      type: object
      description: What is left out stays as it is.
      required: []
      properties:
        id: {type: string, maxLength: 64, description: "Random. A request that is repeated with the same one is carried out once."}
        wasm: {type: string, contentEncoding: base64, description: "As in a deployment."}
        env: {type: array, items: {type: string}, description: "Each is added, or replaces the variable of its name."}
        unset_env: {type: array, items: {type: string}}
        mips: {type: [integer, "null"]}
        memory_mib: {type: [integer, "null"]}
        data_mib: {type: [integer, "null"]}
        rate_limit: {type: [integer, "null"]}
        bandwidth_mib: {type: [integer, "null"]}
        key_limit: {type: [integer, "null"]}
        key_history: {type: [integer, "null"]}
        key_lifetime_s: {type: [number, "null"]}
        allowed_calls: {type: [array, "null"], items: {type: string}}
        idempotent_origins: {type: [array, "null"], items: {type: string}}
        partners: {$ref: "#/components/schemas/PartnerChanges"}
        caller_token: {type: [string, "null"], description: "An upgrade changes no token, so one that is not in force gets 400. A closed guest stays closed."}
        no_caller_token: {type: boolean, description: It gets 400 if the guest has one.}
        credential_headers: {type: [array, "null"], items: {type: string}}
        ignored_headers: {type: [array, "null"], items: {type: string}}
        key_scope: {type: [array, "null"], items: {type: string}, description: It cannot change once it is set.}
        replicas: {type: [integer, "null"], description: 3 or 4.}
        restart_on_crash: {type: [boolean, "null"]}
        listen: {type: [boolean, "null"]}
        force: {type: boolean, default: false, description: The old program is given no time to finish or to save.}
        discard_memory: {type: boolean, default: false, description: "Restart it though it has not saved, or has a timeout or a task left at the time limit."}
        done_at: {type: string, enum: [block, look, exit], default: block, description: What ends a step for a program that does not say.}
        time_limit_s: {type: [number, "null"], minimum: 1, maximum: 120, description: "To finish, and again to save and start. Otherwise 5 and 10."}

    Parcel:
      type: object
      properties:
        id: {type: string}
        size: {type: integer}

    SnapshotOrder:
      type: object
      properties:
        at_least: {type: integer, description: "An index in the guest's log. 0 for a later one than all so far."}
        revision: {type: integer}

    ExportOrder:
      type: object
      required: [at_least, revision]
      properties:
        at_least: {type: integer}
        revision: {type: integer}
        digest_only: {type: boolean, description: "Another host gives the state, and this one is to vouch for it."}

    StateOffer:
      type: object
      properties:
        id: {type: string, description: Empty.}
        size: {type: integer, description: Zero.}
        digest: {type: string, description: "The SHA-256 of the state, in hexadecimal."}

    TenantGuest:
      type: object
      properties:
        name: {type: string}
        tenant: {type: string}
        url: {type: string}
        host_name: {type: string, description: Empty if it has none of its own.}
        state: {enum: [starting, serving, halted, quarantined], description: "A pause would tell of hosts, so it is not shown."}
        reason: {type: string, description: "Why it halted."}
        timing: {enum: [anchored, paper, none]}
        release: {enum: [scheduled, at-once]}
        module: {type: string, description: The SHA-256 of its WebAssembly file.}
        revision: {type: integer, description: "The number of the upgrade that it runs, or 0."}
        upgrading: {type: boolean}
        slowed: {type: boolean, description: "Its work has taken longer than its clock says, so its speed is cut for now."}
        awaits_review: {type: boolean, description: "It takes no request, and its calls are held."}
        hold: {type: string, enum: [none, draining, stopping, review, possible-loss, salvage], description: Why it takes no request.}
        secrets: {type: array, items: {$ref: "#/components/schemas/Secret"}}
        restored_from: {type: string, description: "In the answer to a restore from the archive: which guest and which moment it brought back."}
        left_out: {type: array, items: {type: string}, description: "In the answer to a restore, the settings that it left out as withdrawn since."}
        instance: {type: string, description: Tells it from other guests that have had its name.}
        feed: {type: string, description: "The URL of its feed, or empty."}
        shard: {$ref: "#/components/schemas/Shard"}

    Guest:
      type: object
      description: The counts, but for slips and rebuilds, start again with each epoch.
      properties:
        name: {type: string}
        tenant: {type: string}
        url: {type: string}
        host_name: {type: string, description: Empty if it has none of its own.}
        state: {enum: [starting, recovering, serving, paused, halted, quarantined]}
        reason: {type: string, description: "Why it is not serving, or refuses requests."}
        timing: {enum: [anchored, paper, none]}
        release: {enum: [scheduled, at-once]}
        module: {type: string, description: The SHA-256 of its WebAssembly file.}
        revision: {type: integer, description: "The number of the upgrade that it runs, or 0."}
        upgrading: {type: boolean}
        key_fill_percent: {type: integer, description: Of its room for idempotency keys that are no UUIDv7.}
        slowed: {type: boolean, description: "Its work has taken longer than its clock says, so its speed is cut for now."}
        awaits_review: {type: boolean, description: "It takes no request, and its calls are held."}
        hold: {type: string, enum: [none, draining, stopping, review, possible-loss, salvage], description: Why it takes no request.}
        secrets: {type: array, items: {$ref: "#/components/schemas/Secret"}}
        restored_from: {type: string, description: "In the answer to a restore from the archive: which guest and which moment it brought back."}
        left_out: {type: array, items: {type: string}, description: "In the answer to a restore, the settings that it left out as withdrawn since."}
        instance: {type: string, description: Tells it from other guests that have had its name.}
        feed: {type: string, description: "The URL of its feed, or empty."}
        shard: {$ref: "#/components/schemas/Shard"}
        id: {type: integer}
        gateway: {type: string}
        displaced: {type: boolean, description: "Its tenant has a dedicated gateway, but it is on a shared one."}
        epoch: {type: integer}
        seats: {type: integer, description: "How many of its replicas have a seat."}
        replicas: {type: array, items: {$ref: "#/components/schemas/Replica"}, description: "The seats, then any learner. A fourth seat is under `standby`."}
        standby: {type: string, description: "The host of its fourth replica, with a seat or not. Empty if it has none."}
        standby_state: {type: string, enum: [ready, catching-up, stalled, down, unneeded, awaited, no-host]}
        reserve: {type: string, description: "The host that races its learner. Empty if it has none."}
        reserve_state: {type: string, enum: [ready, catching-up, stalled, down, ""]}
        snapshot_mib: {type: integer, description: "The size of its snapshot, or of a first one that it has yet to store."}
        requests: {type: integer}
        replies: {type: integer}
        refused: {type: integer}
        batches: {type: integer}
        format: {type: integer, description: "Of its log, and of its snapshots from the next on."}
        clock_format: {type: integer, description: "The format whose costs its clock has."}
        crashes: {type: integer, description: "Those that cost only their request, in all epochs."}
        data_used_percent: {type: integer, description: "How much of its data_mib its files and its store take."}
        store_full: {type: boolean, description: "Only the store's reserve is left, so calls that may write are refused."}
        waiting: {type: string, description: "What its program is waiting for, such as room in its store, and what to do about that. Usually empty."}
        crashes_that_dropped_work: {type: integer, description: "Those that cost it its memory, and so any work that it had in hand, since it was deployed or restored."}
        dropped_results: {type: integer, description: "Results of calls other than GET or HEAD that a program may not have booked before it crashed or was forced out. Its log names the calls."}
        archive:
          type: object
          properties:
            archivers: {type: array, items: {type: string}, description: "None if it is not archived."}
            behind: {type: array, items: {type: string}, description: "Those that are down or have yet to catch up."}
            lag_ms: {type: number, description: "The age of the oldest saved entry that most of them cannot replay."}
            wait: {enum: ["", no_quorum, seats_behind, unknown_guest, lag], description: "Why it takes no request, if its archive is the cause."}
        late_medians: {type: integer, description: "Decisions later than their anchor."}
        missed_ticks: {type: integer, description: "Outputs whose second copy missed its tick, or its deadline."}
        slips: {type: integer, description: "Times that the guest's schedule could not be kept."}
        slips_by_kind: {type: array, items: {$ref: "#/components/schemas/SlipCount"}, description: "In this epoch. Kinds with none are left out."}
        slips_left: {type: integer, description: "How many more it may have now before it is beyond its budget."}
        slip_budget: {type: integer, description: "How many it has left when it owes none."}
        debt_s: {type: number, description: "How long its slips will take to pay off."}
        one_host_bits: {type: number, description: "What the leak meter has charged it, in this epoch."}
        bits_owed: {type: number, description: "What it has yet to pay off, at 45 bits an hour. Over 32 can lengthen its deadline."}
        least_rung: {type: integer, description: "The lowest rung that those bits allow."}
        deadline_ms: {type: number, description: "From a step to the release of its outputs, on rung 0."}
        deadline_needed_ms: {type: number, description: "The deadline that its last steps call for, or 0."}
        rung: {type: integer, description: "Rungs add 8, 16, ... 256 ms to its deadline, and then 256 ms more each."}
        slowdown: {type: integer, description: "How often its speed is cut by a sixth, because its hosts fell a second behind."}
        stopping: {type: boolean, description: "It is held for its stop. awaits_review is then true too."}
        suspended: {type: boolean, description: "Whether it serves nothing because a host has a later replica than etcd knows of."}
        leak_bound:
          oneOf: [$ref: "#/components/schemas/LeakBound", type: "null"]
          description: What one host can tell it. Null for a guest whose outputs are on no schedule. It has no bound.
        divergences: {type: integer}
        last_diverged: {type: string, description: "The host."}
        rebuilds: {type: integer}
        longest_pause_ms: {type: number}
        latencies: {type: array, items: {type: integer}, description: "Replies in each bucket of the status's latency_bounds_ms."}
        counted_for_ms: {type: number}
        yields: {$ref: "#/components/schemas/Yields"}

    Yields:
      type: object
      description: Where placement has had to yield in keeping tenants apart. All are empty if it has not.
      properties:
        meets_own_on: {type: array, items: {type: string}, description: "Hosts that have another guest of its tenant."}
        covered_by: {type: array, items: {type: string}, description: "Other tenants with guests on two of its hosts."}
        shares_gateway_on: {type: array, items: {type: string}, description: "Hosts with another tenant's guest of its gateway."}

    SlipCount:
      type: object
      properties:
        kind:
          enum: [late-step, late-save, late-archive, resumption, late-median, congestion, long-end, quorum-lost, new-gateway, clock-jump,
                 overflow, upgrade, overrun, straggler, new-deadline, overload]
        slips: {type: integer}

    DeadlineTrials:
      type: object
      description: All counts are zero for a guest with no schedule.
      properties:
        tick_ms: {type: number}
        delay_ms: {type: number}
        deadline_ms: {type: number}
        slip_refill_ms: {type: number}
        epoch: {type: integer}
        counted_for_ms: {type: number}
        steps: {type: integer}
        late_steps: {type: integer, description: "The slips of that kind that it really had."}
        deadlines_ms: {type: array, items: {type: number}}
        as_it_was: {type: array, items: {type: integer}, description: "The slips that it would have had at each of deadlines_ms."}
        without: {type: array, items: {$ref: "#/components/schemas/SlipsWithoutHost"}, description: "The same for each seat, had it been silent."}

    SlipsWithoutHost:
      type: object
      properties:
        host: {type: string}
        slips: {type: array, items: {type: integer}}

    LeakBound:
      type: object
      description: In t seconds, slips tell anybody at most burst_bits + bits_per_second * t.
      properties:
        burst_bits: {type: number}
        bits_per_second: {type: number}

    Quota:
      type: object
      properties:
        tenant: {type: string}
        guests: {type: integer}
        max_guests: {type: integer}
        shares: {type: integer, description: "Of slips: as many as it has lately run guests at once."}
        free_shares_in_debt: {type: integer, description: "Shares whose last guest left slips that are not yet paid off."}
        leak_bound:
          oneOf: [$ref: "#/components/schemas/LeakBound", type: "null"]
          description: The sum over all its shares. Null if one of its guests has no bound.

    RebuildRequest:
      type: object
      properties:
        dry_run: {type: boolean, description: Change no guest.}
        lost: {type: array, items: {type: string}, description: Hosts whose disks are gone for good.}
        force: {type: array, items: {type: integer}, description: The ids of guests that are to be rebuilt even without a proof.}
        guest: {type: string, description: "Only write the damaged record of this quarantined guest again. No host is asked."}

    Rebuild:
      type: object
      properties:
        hosts: {type: array, items: {type: string}, description: Those that answered.}
        guests:
          type: array
          items:
            type: object
            properties:
              id: {type: integer}
              name: {type: string}
              tenant: {type: string}
              outcome: {enum: [rebuilt, pending, refused], description: "Pending in a dry run, or while its modules are being checked."}
              forced: {type: boolean, description: Acknowledged inputs may be missing.}
              seats: {type: array, items: {type: string}}
              reason: {type: string, description: "For a refusal, with what the operator can do."}

    QuotaChange:
      type: object
      required: []
      properties:
        max_guests: {type: integer, maximum: 10000, description: It is also the most shares of slips that it can come to have.}
        max_mips: {type: integer}
        max_memory_mib: {type: integer}
        max_data_mib: {type: integer}
        max_module_mib: {type: integer}
        max_guest_mips: {type: integer}
        max_guest_memory_mib: {type: integer}
        max_guest_data_mib: {type: integer}
        max_guest_rate_limit: {type: integer}
        max_guest_bandwidth_mib: {type: integer}
        max_guest_key_limit: {type: integer}
        max_guest_key_history: {type: integer}
        max_guest_retention_hours: {type: integer}
        max_guest_open_calls: {type: integer}
        max_guest_reply_seconds: {type: integer}
        max_fourth_replicas: {type: integer}
        max_deployments: {type: integer, description: "Deployments, upgrades and restores in a minute."}

    Shard:
      type: [object, "null"]
      description: The guest is named SERVICE.NUMBER, and the headers of its key_scope choose the shard of a request to SERVICE. A new shard is deployed with no caller_token, and is closed to clients and other guests until its token is set or removed.
      properties:
        service: {type: string}
        number: {type: integer}
        count: {type: integer, description: From 1 to 64.}
        salt: {type: string, description: "Random, and the same for all of a service's shards."}

    PartnerChanges:
      type: object
      description: What is left out stays as it is, or has its default.
      properties:
        open_calls: {type: [integer, "null"], description: "From 4 to 200,000. By default 50,000."}
        reply_timeout_s: {type: [number, "null"], description: "From 1 to 120. By default 10."}
        client_certs: {type: array, items: {$ref: "#/components/schemas/OriginPem"}, description: "Each with its issuers, and its unencrypted key unless that stays."}
        call_authorities: {type: array, items: {$ref: "#/components/schemas/OriginPem"}}
        unset_client_certs: {type: array, items: {type: string}, description: Origins.}
        unset_call_authorities: {type: array, items: {type: string}, description: Origins.}
        secrets: {type: array, items: {$ref: "#/components/schemas/NamedSecret"}, description: For the program to read.}
        overlap: {type: [boolean, "null"], description: "Obsolete. It only says that the store holds all that the program knows."}
        unset_secrets: {type: array, items: {type: string}, description: Names.}
        feed: {type: [string, "null"], description: "The URL to which its commits are posted, or empty for none."}

    NamedSecret:
      type: object
      properties:
        name: {type: string}
        base64: {type: string, description: Its value.}

    OriginPem:
      type: object
      properties:
        origin: {type: string, description: "May be empty, if the guest may call only one by HTTPS."}
        pem: {type: string}

    Secret:
      type: object
      properties:
        kind: {enum: [client-cert, call-authority, secret]}
        name: {type: string, description: "The origin, or the name by which the program reads it."}
        expires: {type: [number, "null"], description: In Unix time.}

    QuotaLine:
      type: object
      properties:
        flag: {type: string, description: "Of `tercet token`."}
        what: {type: string}
        used: {type: [integer, "null"], description: "By all its guests, or by the one that has most. Null for a rate."}
        most: {type: integer}

    Usage:
      type: object
      properties:
        mips: {type: integer}
        present_mips: {type: integer, description: Less than mips while it is slowed.}
        instructions: {type: integer, description: From the guest's start to its latest reply.}
        held_replies: {type: integer, description: That the schedule held for a tick or more beyond their deadline.}
        held_replies_ms: {type: number, description: "How long those replies were held, in all."}
        held_calls: {type: integer}
        held_calls_ms: {type: number}
        feed:
          type: [object, "null"]
          properties:
            state: {type: string, enum: [current, behind, beginning, copying, damaged]}
            behind_since: {type: [number, "null"], description: "The receiver may lack commits from then on, in seconds since 1970. Null while it is under a second behind."}
            backlog_percent: {type: integer}
            failures: {type: integer, description: "Of attempts, in a row."}
            last_status: {type: integer, description: "Of the last of those, or 0 if it had no response."}
            copied_keys: {type: integer}
            gaps: {type: integer, description: Since the guest was deployed or restored.}
        calls: {type: integer}
        call_results:
          type: array
          items:
            type: object
            properties:
              status: {type: integer, description: 0 if the call failed.}
              count: {type: integer}
        memory_used_percent: {type: integer, description: Of its memory_mib.}
        data_used_percent: {type: integer, description: Of its data_mib.}
        store_full: {type: boolean, description: Only the store's reserve is left.}
        key_fill_percent: {type: integer, description: Of its room for idempotency keys that are no UUIDv7.}
        answers:
          type: array
          items:
            type: object
            properties:
              status: {type: integer}
              by_guest: {type: boolean, description: Or else the gateway answered for it.}
              count: {type: integer}
        seconds:
          type: array
          description: The last 60 whole seconds at most, oldest first.
          items:
            type: object
            properties:
              answers: {type: integer}
              client_errors: {type: integer}
              server_errors: {type: integer}
              instructions: {type: integer}
              held: {type: integer, description: Replies and calls that the schedule held.}
              longest_hold_ms: {type: number}

    Replica:
      type: object
      properties:
        host: {type: string}
        state: {enum: [voting, slow, catching-up, stalled, down]}
        lag_ms: {type: number}
        learner: {type: boolean, description: "Whether it is under construction beside the seats."}
        newcomer: {type: boolean, deprecated: true, description: "The old name of `learner`, with the same value."}
        late: {type: boolean, description: "It often misses a deadline that its peers meet."}

    Host:
      type: object
      properties:
        id: {type: string}
        machine: {type: string}
        zone: {type: string, description: "Empty if it has none."}
        pid: {type: integer}
        admin_url: {type: string}
        release: {type: string, description: "Of Tercet, such as 0.4.0. Empty for an earlier one."}
        newest_format: {type: integer, description: "That its release knows."}
        state: {enum: [up, down, draining, drained]}
        address: {type: string}
        data_dir: {type: string}
        slots: {type: integer}
        replicas: {type: integer}
        drained_by_roll: {type: boolean, description: "`tercet roll` has drained it, and has yet to undo that."}
        kept:
          description: Replicas on its disk that it does not serve, because etcd does not list them or is older than they are.
          type: array
          items:
            type: object
            properties:
              id: {type: integer}
              name: {type: string}

    Gateway:
      type: object
      properties:
        id: {type: string}
        machine: {type: string}
        zone: {type: string, description: "Empty if it has none."}
        pid: {type: integer}
        admin_url: {type: string}
        release: {type: string, description: "Of Tercet, such as 0.4.0. Empty for an earlier one."}
        newest_format: {type: integer, description: "That its release knows."}
        state: {enum: [up, down]}
        url: {type: string}
        guests: {type: integer}
        tenant: {type: string, description: "If not empty, it serves only this tenant's guests."}

    ArchiveRestore:
      type: object
      properties:
        succession: {type: integer, default: 0, description: "From an ArchivedGuest. 0 for the last guest of the name."}
        replace: {type: boolean, default: false, description: "Even if this cluster lists the guest."}
        force: {type: boolean, default: false, description: "For the operator: one archiver will do."}
        until: {type: number, description: "Go back to this Unix time, as a fork."}
        accept_loss: {type: boolean, default: false, description: "Serve at once, even if its last replies may be missing."}

    FileTicket:
      type: object
      required: [url, ticket]
      properties:
        url: {type: string}
        ticket: {type: string}

    Hold:
      type: object
      properties:
        holder: {type: string, maxLength: 64, description: "Any text. A drain takes the hold under it. The other verbs are refused if the guest has been held, released or changed since."}

    Stop:
      type: object
      properties:
        holder: {type: string, description: "As in Hold."}
        final_state: {type: string, description: "The SHA-256, in hex, of the state in a backup that lacks nothing."}

    HeldCalls:
      type: object
      properties:
        awaits_review: {type: boolean}
        may_be_amid_a_job: {type: boolean, description: "A fork has made calls, and has a timer or a sleep pending. Do not release it unless no later call can be a repeat."}
        doubt_left_s: {type: [number, "null"], description: "For a restore that continues this guest."}
        has_open_work: {type: boolean, description: "The guest is still at work, or a call that is not held has no result."}
        held: {type: integer}
        hold: {type: string, enum: [none, draining, stopping, review, possible-loss, salvage]}
        doubts_keys: {type: boolean, description: "An ordinary key that it does not know gets 423."}
        unsent: {type: array, items: {type: integer}, description: "The held calls that no earlier gateway can have sent."}
        calls:
          type: array
          items:
            type: object
            properties:
              number: {type: integer}
              method: {type: string}
              url: {type: string}
              headers: {type: string}
              body: {type: string, description: "Its first 2 KiB."}
              was_open: {type: boolean, description: "In the state that the guest was restored from."}

    CallDecisions:
      type: object
      properties:
        calls: {type: array, items: {$ref: "#/components/schemas/CallDecision"}, description: "Up to 1,000. All are carried out, or none."}
        first_sendings: {type: array, items: {type: integer}, description: "The controller sets it, for the gateway."}

    CallDecision:
      type: object
      properties:
        number: {type: integer}
        status: {type: integer, description: "Leave it out to send the call. 0 says that its outcome is unknown."}
        body: {type: string}

    ArchivedGuest:
      type: object
      properties:
        name: {type: string}
        succession: {type: integer, description: "Names a guest together with its continuations."}

    Archiver:
      type: object
      properties:
        id: {type: string}
        machine: {type: string}
        zone: {type: string, description: "Empty if it has none."}
        pid: {type: integer}
        admin_url: {type: string}
        release: {type: string, description: "Of Tercet, such as 0.4.0. Empty for an earlier one."}
        newest_format: {type: integer, description: "That its release knows."}
        state: {enum: [up, down]}
        set: {type: string}
        tenant: {type: string, description: "To which its set is dedicated, if any."}
        guests: {type: integer, description: "In its archive, stopped ones included."}
        bytes: {type: integer}
        refilling: {type: boolean, description: "It may lack a stopped guest, or history, that another of its set has. This is also true while it is down."}
        set_size: {type: integer}
        counts: {type: boolean, description: "It is up, and has heard its peers since it started."}
        unheard: {type: array, items: {type: string}, description: "The peers that it waits for."}

    Controller:
      type: object
      properties:
        id: {type: string}
        machine: {type: string}
        zone: {type: string, description: "Empty if it has none."}
        pid: {type: integer}
        admin_url: {type: string}
        release: {type: string, description: "Of Tercet, such as 0.4.0. Empty for an earlier one."}
        newest_format: {type: integer, description: "That its release knows."}
        state: {enum: [up, down]}
        leader: {type: boolean}

    Status:
      type: object
      properties:
        hosts: {type: array, items: {$ref: "#/components/schemas/Host"}}
        gateways: {type: array, items: {$ref: "#/components/schemas/Gateway"}}
        archivers: {type: array, items: {$ref: "#/components/schemas/Archiver"}}
        controllers: {type: array, items: {$ref: "#/components/schemas/Controller"}}
        guests: {type: array, items: {$ref: "#/components/schemas/Guest"}}
        quotas: {type: array, items: {$ref: "#/components/schemas/Quota"}, description: "Of the tenants that have guests, debts or a quota of their own."}
        guests_without_spare: {type: integer, description: "That the loss of the wrong host or machine would leave paused."}
        spare_machines: {type: integer, description: "How many could be lost, one after another, with room for their replicas elsewhere."}
        spare_zones: {type: integer, description: "Likewise."}
        zones: {type: integer, description: "That have hosts."}
        guests_sharing_a_zone: {type: integer, description: "With two seats in one."}
        latency_bounds_ms: {type: array, items: {type: number}, description: "The last bucket has no bound."}
        format: {type: integer, description: "The newest format that is in use."}
        damaged_records:
          type: array
          items: {type: object, properties: {key: {type: string}, damage: {type: string}, remedy: {type: string}}}
        etcd_silence_ms: {type: number, description: "Since etcd last confirmed a write of the leader's. The leader writes four times a second."}
        site: {type: string, description: "Tells this etcd from one that replaces it."}

    TenantStatus:
      type: object
      properties:
        guests: {type: array, items: {$ref: "#/components/schemas/TenantGuest"}}
        site: {type: string, description: "Tells this etcd from one that replaces it."}

    LogEntry:
      type: object
      properties:
        number: {type: integer}
        at_ns: {type: integer, description: "Virtual time."}
        text: {type: string}
        cursor: {type: string}
        lost: {type: integer, description: How many entries just before it are no longer kept.}

    GuestTarget:
      type: object
      properties:
        targets: {type: array, items: {type: string}}
        labels:
          type: object
          properties:
            scheme: {type: string}
            path: {type: string}
            instance: {type: string, description: The guest's name.}

    Decision:
      type: object
      description: All times are virtual.
      properties:
        batch: {type: integer}
        anchor_ns: {type: integer}
        time_ns: {type: integer, description: "The median."}
        proposals: {type: array, items: {$ref: "#/components/schemas/Proposal"}, description: "Those heard so far."}

    Proposal:
      type: object
      properties:
        host: {type: string}
        time_ns: {type: integer}

    Move:
      type: object
      required: [gateway]
      properties:
        gateway: {type: string}

    Token:
      type: object
      properties:
        token: {type: string}

    CallerToken:
      type: object
      required: [token]
      properties:
        token: {type: string, minLength: 1}
        overlap: {type: boolean, description: The present token works on.}
        keeps_overlap: {type: boolean, description: "If this token is in force already, nothing changes."}
        keeps_closed: {type: boolean, description: "If the guest is closed to callers, nothing changes."}

    Credentials:
      type: object
      properties:
        digest: {type: string, description: Of the files that it has taken up.}
        settled: {type: boolean, description: It has also checked each of its links against them.}
        fault: {type: string, description: "Why it cannot use the files that are there now, if so."}

    EtcdHealth:
      type: object
      properties:
        endpoint: {type: string}
        fault: {type: string, description: Empty if it is healthy.}

    EtcdCredentials:
      type: object
      properties:
        endpoint: {type: string}
        node: {type: string}
        fingerprint: {type: string, description: The SHA-256 of its certificate.}
        authorities: {type: array, items: {type: string}, description: Their names.}
        fault: {type: string, description: "Why it could not be asked, if so."}

    RotationNote:
      type: object
      properties:
        subject: {type: string}
        detail: {type: string}

    Book:
      type: object
      properties:
        name: {type: string, description: "`cluster`, `by-TENANT` or `for-TENANT`."}
        first_page: {type: integer}
        last_page: {type: integer}

    Action:
      type: object
      properties:
        at: {type: string, description: "When it was asked for, in UTC."}
        by: {type: string, description: "`operator`, or `tenant NAME`."}
        token: {type: string, description: The first 8 digits of the SHA-256 of the token that was shown.}
        action: {type: string, description: The command's name.}
        subject: {type: string}
        tenant: {type: string, description: "Who may read it beside the operator, if anybody."}
        detail: {type: string}
        book: {type: string}
        number: {type: integer, description: In that book.}

    Target:
      type: object
      properties:
        targets: {type: array, items: {type: string}}
        labels: {$ref: "#/components/schemas/TargetLabels"}

    TargetLabels:
      type: object
      properties:
        scheme: {enum: [http, https]}
        path: {type: string, description: "Of its metrics, with a viewer's token that only this node takes."}
        role: {enum: [controller, gateway, host, archiver]}
        node: {type: string}
        machine: {type: string}
        zone: {type: string}

    Counters:
      type: object
      description: What does not apply to the node's role is zero.
      properties:
        id: {type: string}
        role: {enum: [controller, gateway, host, archiver, etcd]}
        incarnation: {type: integer, description: "Differs after a restart."}
        cpu_seconds: {type: number}
        resident_bytes: {type: integer}
        frames_sent: {type: integer}
        frames_received: {type: integer}
        proposal_frames: {type: integer}
        bytes_sent: {type: integer}
        bytes_received: {type: integer}
        replicas: {type: integer}
        syncs: {type: integer}
        log_bytes: {type: integer}
        snapshot_bytes_supplied: {type: integer}

    Fault:
      type: object
      description: The empty object heals.
      properties:
        cpu: {type: number, description: "The share of time, below 1, for which it is denied the CPU."}
        pause_ms: {type: number}
        delay_ms: {type: number}
        jitter_ms: {type: number}
        cut_in: {type: boolean}
        cut_out: {type: boolean}
        cut_etcd: {type: boolean}
        peers: {type: array, items: {type: string}, description: "Confines delays and cuts to these nodes."}
        disk_delay_ms: {type: number}
        disk_fail: {type: boolean}
        disk_full: {type: boolean}
        corrupt: {type: integer, description: "The id of a guest, in whose replica a bit is flipped, and a second if the guest then writes that page."}
        for_ms: {type: number, description: "Heals after this long. 0 for never."}
