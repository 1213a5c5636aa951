openapi: 3.1.0
info:
  title: Millpond
  version: "1"
  description: |
    Every manager serves this API over TLS, and any of them takes any call. api.md is the guide.
    On a manager's machine, or with the `millpond.toml` that `millpond dev up` has written:

        millpond api urls                   # one a line
        millpond api certificate > ca.pem   # what clients must trust
        millpond token create cinder        # for the tenant `default`; or --tenant NAME, --all-tenants
        curl --cacert ca.pem -H "Authorization: Bearer $TOKEN" $URL/v1/tenants/default/disks

    Sizes are in bytes, and times in Unix seconds. An unknown field or parameter is refused. Later releases
    may add fields to answers. `x-role` is the least role that a call needs, and `x-all-tenants` marks calls that
    need a token for all tenants.
servers:
  - url: https://{manager}:7414
    variables: {manager: {default: localhost}}
security: [{token: []}]

paths:
  /v1:
    get:
      operationId: getIndex
      summary: The release, the caller's token, and every route
      x-role: reader
      responses:
        "200": {$ref: "#/components/responses/Index"}
        default: &error {$ref: "#/components/responses/Error"}
  /v1/cluster:
    get:
      operationId: getCluster
      summary: The hosts and the pool's room, up to 2 s old
      x-role: reader
      responses:
        "200": {$ref: "#/components/responses/Cluster"}
        default: *error
  /v1/status:
    get:
      operationId: getStatus
      summary: Health, what to do about it, and when the pool will be full, up to 2 s old
      x-role: reader
      x-all-tenants: true
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: *error

  /v1/tenants/{tenant}/disks:
    parameters: [&tenant {$ref: "#/components/parameters/Tenant"}]
    get:
      operationId: listDisks
      summary: List disks, by name
      x-role: reader
      parameters:
        - {name: prefix, in: query, schema: {type: string}}
        - name: label
          in: query
          description: "`KEY=VALUE` or `KEY`, or several with commas between them, which must all match"
          schema: {type: string}
        - &usage {$ref: "#/components/parameters/Usage"}
        - &after {$ref: "#/components/parameters/After"}
        - &limit {$ref: "#/components/parameters/Limit"}
      responses:
        "200": {$ref: "#/components/responses/Disks"}
        default: *error
    post:
      operationId: createDisk
      summary: Make a thin disk of zeros
      x-role: user
      parameters: [&key {$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, size]
              properties:
                name: &name {$ref: "#/components/schemas/Name"}
                size: &size {type: integer, description: Rounded up to a multiple of 512}
                labels: &labels {$ref: "#/components/schemas/Labels"}
      responses:
        "201": &a_disk {$ref: "#/components/responses/Disk"}
        default: *error
  /v1/tenants/{tenant}/clones:
    parameters: [*tenant]
    post:
      operationId: clone
      summary: Make disks that start as a snapshot, all or none
      x-role: user
      parameters: [*key]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [snapshot, name]
              properties:
                snapshot: &image {$ref: "#/components/schemas/Image"}
                name: *name
                count: {type: integer, minimum: 1, maximum: 10000, description: "Make NAME-0001, NAME-0002 and so on"}
                labels: *labels
      responses:
        "201": {$ref: "#/components/responses/Names"}
        default: *error
  /v1/tenants/{tenant}/disks/{disk}:
    parameters: [*tenant, &disk {$ref: "#/components/parameters/Disk"}]
    get:
      operationId: getDisk
      summary: Describe a disk
      x-role: reader
      parameters: [*usage]
      responses: &gives_disk
        "200": *a_disk
        default: *error
    delete:
      operationId: removeDisk
      summary: Remove a disk. One with a client or a snapshot is `busy`
      x-role: user
      parameters: [*key, {name: skip_trash, in: query, schema: {type: boolean}}]
      responses: &gives_nothing
        "200": {$ref: "#/components/responses/Done"}
        default: *error
  /v1/tenants/{tenant}/disks/{disk}/history:
    parameters: [*tenant, *disk]
    get:
      operationId: getDiskHistory
      summary: A disk's load and latency over the last week, for every five minutes in which it had requests
      x-role: reader
      parameters: [{name: since, in: query, description: Unix time, schema: {type: integer}}]
      responses:
        "200":
          description: Its periods, oldest first
          content:
            application/json:
              schema:
                type: object
                required: [periods, managers_left_out]
                properties:
                  managers_left_out: {type: integer, description: "Managers that did not answer, and may have more"}
                  periods:
                    type: array
                    items:
                      type: object
                      required: [start, seconds, reads, writes, read_bytes, written_bytes, read_p99_ms, write_p99_ms, slowest_ms, cause]
                      properties:
                        start: {type: integer, description: Unix time}
                        seconds: {type: integer, description: "300, or fewer in the present period. Divide by it for rates"}
                        reads: {type: integer}
                        writes: {type: integer}
                        read_bytes: {type: integer}
                        written_bytes: {type: integer}
                        read_p99_ms: {type: [number, "null"]}
                        write_p99_ms: {type: [number, "null"]}
                        slowest_ms: {type: number}
                        cause: {type: [string, "null"], description: "The queue that its slow requests waited longest in, as in monitoring.md"}
                        machine: {type: [string, "null"], description: Where that queue is. Only for a token for all tenants}
                        hosts: {type: array, items: {type: string}, description: Only for a token for all tenants}
        default: *error
  /v1/tenants/{tenant}/disks/{disk}/resize:
    parameters: [*tenant, *disk]
    post:
      operationId: resizeDisk
      summary: Grow a disk. A client sees that when it next connects
      x-role: user
      parameters: [*key]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [size], properties: {size: *size}}
      responses: *gives_nothing
  /v1/tenants/{tenant}/disks/{disk}/rename:
    parameters: [*tenant, *disk]
    post:
      operationId: renameDisk
      summary: Give a disk that has no client another name
      x-role: user
      parameters: [*key]
      requestBody: &takes_name
        required: true
        content:
          application/json:
            schema: {type: object, required: [name], properties: {name: *name}}
      responses: *gives_nothing
  /v1/tenants/{tenant}/disks/{disk}/rollback:
    parameters: [*tenant, *disk]
    post:
      operationId: rollBackDisk
      summary: Return a disk that has no client to one of its snapshots, and to that one's size
      x-role: user
      parameters: [*key]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [snapshot], properties: {snapshot: *name}}
      responses: *gives_nothing
  /v1/tenants/{tenant}/disks/{disk}/reset:
    parameters: [*tenant, *disk]
    post:
      operationId: resetDisk
      summary: Return a clone to its image, or give it another, discarding its writes
      x-role: user
      parameters: [*key]
      requestBody:
        content:
          application/json:
            schema: &reset {$ref: "#/components/schemas/Reset"}
      responses: *gives_nothing
  /v1/tenants/{tenant}/disks/{disk}/limit:
    parameters: [*tenant, *disk]
    post:
      operationId: limitDisk
      summary: Change a disk's weight and limits. What is left out stays
      x-role: user
      x-all-tenants: true
      parameters: [*key]
      requestBody:
        content:
          application/json:
            schema: &limits {$ref: "#/components/schemas/Limits"}
      responses: *gives_nothing
  /v1/tenants/{tenant}/disks/{disk}/label:
    parameters: [*tenant, *disk]
    post:
      operationId: labelDisk
      summary: Set and remove labels. Others stay
      x-role: user
      parameters: [*key]
      requestBody:
        content:
          application/json:
            schema: &label {$ref: "#/components/schemas/LabelChange"}
      responses: *gives_nothing
  /v1/tenants/{tenant}/disks/{disk}/attach:
    parameters: [*tenant, *disk]
    post:
      operationId: attachDisk
      summary: Let one client use a disk on a host
      x-role: user
      parameters: [*key]
      requestBody: &takes_attach
        content:
          application/json:
            schema: &attach {$ref: "#/components/schemas/Attach"}
      responses: &gives_export
        "200": {$ref: "#/components/responses/Export"}
        default: *error
  /v1/tenants/{tenant}/disks/{disk}/detach:
    parameters: [*tenant, *disk]
    post:
      operationId: detachDisk
      summary: Move a disk's logged writes to the pool, and release it from its host. It may be repeated
      x-role: user
      parameters: [*key]
      requestBody:
        content:
          application/json:
            schema: &detach {$ref: "#/components/schemas/Detach"}
      responses: *gives_nothing
  /v1/tenants/{tenant}/disks/{disk}/disconnect:
    parameters: [*tenant, *disk]
    post:
      operationId: disconnectDisk
      summary: Close a disk's connections, and let its clients make new ones
      x-role: user
      parameters: [*key]
      responses: *gives_nothing
  /v1/tenants/{tenant}/disks/{disk}/migrate:
    parameters: [*tenant, *disk]
    post:
      operationId: migrateDisk
      summary: Let a running VM's disk follow it. The destination opens the export, and takes the disk by writing
      x-role: user
      parameters: [*key]
      requestBody:
        required: true
        content:
          application/json:
            schema: &migrate {$ref: "#/components/schemas/Migrate"}
      responses: *gives_export
  /v1/tenants/{tenant}/disks/{disk}/cancel-migration:
    parameters: [*tenant, *disk]
    post:
      operationId: cancelMigration
      summary: Call a move off
      x-role: user
      parameters: [*key]
      responses: *gives_nothing

  /v1/tenants/{tenant}/disks/{disk}/snapshots:
    parameters: [*tenant, *disk]
    get:
      operationId: listSnapshots
      summary: List a disk's snapshots, oldest first
      x-role: reader
      parameters: [*usage, *after, *limit]
      responses:
        "200": {$ref: "#/components/responses/Snapshots"}
        default: *error
    post:
      operationId: createSnapshot
      summary: Freeze a disk's contents, even while it is in use
      x-role: user
      parameters: [*key]
      requestBody: *takes_name
      responses:
        "201": &a_snapshot {$ref: "#/components/responses/Snapshot"}
        default: *error
  /v1/tenants/{tenant}/disks/{disk}/snapshots/{snapshot}:
    parameters: [*tenant, *disk, &snapshot {$ref: "#/components/parameters/Snapshot"}]
    get:
      operationId: getSnapshot
      summary: Describe a snapshot
      x-role: reader
      parameters: [*usage]
      responses:
        "200": *a_snapshot
        default: *error
    delete:
      operationId: removeSnapshot
      summary: Remove a snapshot. Its clones keep their data. One with a reader is `busy`
      x-role: user
      parameters: [*key, {name: force, in: query, description: Cut off its readers, schema: {type: boolean}}]
      responses: *gives_nothing
  /v1/tenants/{tenant}/disks/{disk}/snapshots/{snapshot}/attach:
    parameters: [*tenant, *disk, *snapshot]
    post:
      operationId: attachSnapshot
      summary: Give an export that reads a snapshot. With `host` it opens only there, unless its kind is `libvirt`
      x-role: user
      parameters: [*key]
      requestBody: *takes_attach
      responses: *gives_export
  /v1/tenants/{tenant}/group-snapshots:
    parameters: [*tenant]
    post:
      operationId: createGroupSnapshot
      summary: Take snapshots of several disks at one instant, or none. The names are `DISK@SNAPSHOT`
      x-role: user
      parameters: [*key]
      requestBody: &takes_names
        required: true
        content:
          application/json:
            schema: &names {$ref: "#/components/schemas/Names"}
      responses:
        "201": {$ref: "#/components/responses/Done"}
        default: *error

  /v1/tenants/{tenant}/bulk/attach:
    parameters: [*tenant]
    post:
      operationId: attachDisks
      summary: Attach many disks, as after the loss of their hosts
      x-role: user
      parameters: [*key]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - *names
                - *attach
                - type: object
                  properties:
                    hosts:
                      type: array
                      items: {type: string}
                      description: In place of `host`, the host for each of `names`
      responses: &gives_outcomes
        "200": {$ref: "#/components/responses/Outcomes"}
        default: *error
  /v1/tenants/{tenant}/bulk/detach:
    parameters: [*tenant]
    post:
      operationId: detachDisks
      summary: Detach many disks
      x-role: user
      parameters: [*key]
      requestBody:
        required: true
        content: {application/json: {schema: {allOf: [*names, *detach]}}}
      responses: *gives_outcomes
  /v1/tenants/{tenant}/bulk/disconnect:
    parameters: [*tenant]
    post:
      operationId: disconnectDisks
      summary: Close many disks' connections
      x-role: user
      parameters: [*key]
      requestBody: *takes_names
      responses: *gives_outcomes
  /v1/tenants/{tenant}/bulk/migrate:
    parameters: [*tenant]
    post:
      operationId: migrateDisks
      summary: Let many disks follow their VMs
      x-role: user
      parameters: [*key]
      requestBody:
        required: true
        content: {application/json: {schema: {allOf: [*names, *migrate]}}}
      responses: *gives_outcomes
  /v1/tenants/{tenant}/bulk/cancel-migration:
    parameters: [*tenant]
    post:
      operationId: cancelMigrations
      summary: Call many moves off
      x-role: user
      parameters: [*key]
      requestBody: *takes_names
      responses: *gives_outcomes
  /v1/tenants/{tenant}/bulk/reset:
    parameters: [*tenant]
    post:
      operationId: resetDisks
      summary: Reset many clones
      x-role: user
      parameters: [*key]
      requestBody:
        required: true
        content: {application/json: {schema: {allOf: [*names, *reset]}}}
      responses: *gives_outcomes
  /v1/tenants/{tenant}/bulk/label:
    parameters: [*tenant]
    post:
      operationId: labelDisks
      summary: Change many disks' labels
      x-role: user
      parameters: [*key]
      requestBody:
        required: true
        content: {application/json: {schema: {allOf: [*names, *label]}}}
      responses: *gives_outcomes
  /v1/tenants/{tenant}/bulk/remove:
    parameters: [*tenant]
    post:
      operationId: removeDisks
      summary: Remove many disks
      x-role: user
      parameters: [*key]
      requestBody:
        required: true
        content: {application/json: {schema: {allOf: [*names, {properties: {skip_trash: {type: boolean}}}]}}}
      responses: *gives_outcomes
  /v1/tenants/{tenant}/bulk/remove-snapshots:
    parameters: [*tenant]
    post:
      operationId: removeSnapshots
      summary: Remove many snapshots. The names are `DISK@SNAPSHOT`
      x-role: user
      parameters: [*key]
      requestBody:
        required: true
        content: {application/json: {schema: {allOf: [*names, *detach]}}}
      responses: *gives_outcomes

  /v1/tenants/{tenant}/tokens:
    parameters: [*tenant]
    get:
      operationId: listTokens
      summary: List the tokens of the tenant
      x-role: admin
      parameters: [*after, *limit]
      responses:
        "200": {$ref: "#/components/responses/Tokens"}
        default: *error
    post:
      operationId: createToken
      summary: Make a token of the tenant. Its answer is never stored, so an idempotency key is ignored
      x-role: admin
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewToken"}}}
      responses:
        "201": {$ref: "#/components/responses/Token"}
        default: *error
  /v1/tenants/{tenant}/tokens/{token}:
    parameters: [*tenant, {name: token, in: path, required: true, schema: *name}]
    delete:
      operationId: revokeToken
      summary: Revoke a token. Once this has answered, no manager admits it
      x-role: admin
      parameters: [*key]
      responses: *gives_nothing
  /v1/tokens:
    get:
      operationId: listOperatorTokens
      summary: List the tokens for all tenants
      x-role: admin
      x-all-tenants: true
      parameters: [*after, *limit]
      responses:
        "200": {$ref: "#/components/responses/Tokens"}
        default: *error
    post:
      operationId: createOperatorToken
      summary: Make a token for all tenants. Its answer is never stored, so an idempotency key is ignored
      x-role: admin
      x-all-tenants: true
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewToken"}}}
      responses:
        "201": {$ref: "#/components/responses/Token"}
        default: *error
  /v1/tokens/{token}:
    parameters: [{name: token, in: path, required: true, schema: *name}]
    delete:
      operationId: revokeOperatorToken
      summary: Revoke a token. Once this has answered, no manager admits it
      x-role: admin
      x-all-tenants: true
      parameters: [*key]
      responses: *gives_nothing

  /v1/tenants/{tenant}/audit:
    parameters: [*tenant]
    get:
      operationId: readAuditLog
      summary: Who changed what of the tenant's, oldest first. A page may be empty and still have a next
      x-role: reader
      parameters:
        - {name: disk, in: query, description: Only this disk and its snapshots, schema: {type: string}}
        - {name: since, in: query, schema: {type: integer}}
        - *after
        - *limit
      responses:
        "200": {$ref: "#/components/responses/AuditEntries"}
        default: *error
  /v1/audit:
    get:
      operationId: readWholeAuditLog
      summary: The same for the whole cluster
      x-role: reader
      x-all-tenants: true
      parameters:
        - {name: disk, in: query, description: Only this disk and its snapshots, schema: {type: string}}
        - {name: since, in: query, schema: {type: integer}}
        - *after
        - *limit
      responses:
        "200": {$ref: "#/components/responses/AuditEntries"}
        default: *error

  /v1/tenants:
    get:
      operationId: listTenants
      summary: List tenants, with their usage
      x-role: reader
      x-all-tenants: true
      parameters: [*after, *limit]
      responses:
        "200": {$ref: "#/components/responses/Tenants"}
        default: *error
    post:
      operationId: createTenant
      summary: Make a tenant
      x-role: admin
      x-all-tenants: true
      parameters: [*key]
      requestBody:
        required: true
        content: {application/json: {schema: {allOf: [{required: [name], properties: {name: *name}}, {$ref: "#/components/schemas/TenantSettings"}]}}}
      responses:
        "201": {$ref: "#/components/responses/Done"}
        default: *error
  /v1/tenants/{tenant}:
    parameters: [*tenant]
    get:
      operationId: getTenant
      summary: A tenant's settings and usage
      x-role: reader
      responses:
        "200": {$ref: "#/components/responses/Tenant"}
        default: *error
    patch:
      operationId: setTenant
      summary: Change a tenant's settings. What is left out stays
      x-role: admin
      x-all-tenants: true
      parameters: [*key]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TenantSettings"}}}
      responses: *gives_nothing
    delete:
      operationId: removeTenant
      summary: Remove a tenant that has no disk. Its tokens end with it
      x-role: admin
      x-all-tenants: true
      parameters: [*key]
      responses: *gives_nothing
  /v1/tenants/{tenant}/images:
    parameters: [*tenant]
    get:
      operationId: listImages
      summary: The snapshots that the tenant offers, or is offered
      x-role: reader
      parameters: [*after, *limit]
      responses:
        "200": {$ref: "#/components/responses/Images"}
        default: *error
  /v1/tenants/{tenant}/disks/{disk}/snapshots/{snapshot}/offer:
    parameters: [*tenant, *disk, *snapshot]
    post:
      operationId: offerImage
      summary: Let other tenants clone a snapshot
      x-role: user
      x-all-tenants: true
      parameters: [*key]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Offer"}}}
      responses: *gives_nothing
  /v1/tenants/{tenant}/disks/{disk}/snapshots/{snapshot}/withdraw:
    parameters: [*tenant, *disk, *snapshot]
    post:
      operationId: withdrawImage
      summary: Take an offer back. Clones that have been made stay
      x-role: user
      x-all-tenants: true
      parameters: [*key]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Offer"}}}
      responses: *gives_nothing

  /v1/tenants/{tenant}/bulk/snapshot-each:
    parameters: [*tenant]
    post:
      operationId: snapshotEachDisk
      summary: Take a snapshot of each disk, each at its own instant. A disk that has one of that name keeps it
      x-role: user
      parameters: [*key]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/EachDisk"}}}
      responses: *gives_outcomes
  /v1/tenants/{tenant}/bulk/remove-from-each:
    parameters: [*tenant]
    post:
      operationId: removeFromEachDisk
      summary: Remove the snapshot of that name from each disk that has one
      x-role: user
      parameters: [*key]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/EachDisk"}}}
      responses: *gives_outcomes
  /v1/tenants/{tenant}/bulk/back-up:
    parameters: [*tenant]
    post:
      operationId: createBackups
      summary: Begin to back up snapshots, or a new snapshot of each disk. It returns at once, and names the snapshots
      x-role: user
      parameters: [*key]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BackupChoice"}}}
      responses: *gives_outcomes
  /v1/tenants/{tenant}/bulk/cancel-backups:
    parameters: [*tenant]
    post:
      operationId: cancelBackups
      summary: Stop unfinished backups. Their snapshots stay
      x-role: user
      parameters: [*key]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BackupChoice"}}}
      responses: *gives_outcomes
  /v1/tenants/{tenant}/backup-jobs:
    parameters: [*tenant]
    get:
      operationId: listBackupJobs
      summary: List the backups that are waiting, running or failing
      x-role: reader
      parameters: [*after, *limit]
      responses:
        "200": {$ref: "#/components/responses/BackupJobs"}
        default: *error
  /v1/tenants/{tenant}/disks/{disk}/snapshots/{snapshot}/backup:
    parameters: [*tenant, *disk, *snapshot]
    get:
      operationId: getBackupJob
      summary: How far a snapshot's backup has come
      x-role: reader
      responses:
        "200":
          description: Its job
          content: {application/json: {schema: {$ref: "#/components/schemas/BackupJob"}}}
        default: *error
  /v1/tenants/{tenant}/restore-points:
    parameters: [*tenant]
    get:
      operationId: listRestorePoints
      summary: List the tenant's restore points, those of removed disks too
      description: A disk's are together, in no order of time. An earlier tenant of its name has none among them.
      x-role: reader
      parameters:
        - {name: disk, in: query, description: Only those whose disk had this name, schema: *name}
        - *after
        - *limit
      responses:
        "200":
          description: A page
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/RestorePoint"}}
                  next: {type: [string, "null"]}
        default: *error
  /v1/tenants/{tenant}/restores:
    parameters: [*tenant]
    post:
      operationId: restoreFromBackup
      summary: Begin to make a new disk from a restore point. It returns at once
      description: No disk is changed, but for one that a failed restore has left unfinished.
      x-role: user
      parameters: [*key]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [point]
              properties:
                point: {type: string, description: The `name` of a restore point}
                name: {type: string, description: "Of the new disk; by default the point's `disk`"}
      responses:
        "201": &restore
          description: The restore
          content: {application/json: {schema: {$ref: "#/components/schemas/RestoreJob"}}}
        default: *error
    get:
      operationId: listRestores
      summary: List the restores that are waiting or running, or have ended in the last day
      x-role: reader
      parameters: [*after, *limit]
      responses:
        "200":
          description: A page
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/RestoreJob"}}
                  next: {type: [string, "null"]}
        default: *error
  /v1/tenants/{tenant}/restores/{disk}:
    parameters: [*tenant, *disk]
    get:
      operationId: getRestore
      summary: How far the last restore to that name has come
      x-role: reader
      responses:
        "200": *restore
        default: *error
  /v1/tenants/{tenant}/disks/{disk}/flatten:
    parameters: [*tenant, *disk]
    post:
      operationId: flattenDisk
      summary: Begin to free a clone from its image, or cancel that. It returns at once
      x-role: user
      parameters: [*key]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Flatten"}}}
      responses: *gives_nothing
    get:
      operationId: getFlattening
      summary: How far that has come
      x-role: reader
      responses:
        "200": {$ref: "#/components/responses/Flattening"}
        default: *error
  /v1/tenants/{tenant}/bulk/flatten:
    parameters: [*tenant]
    post:
      operationId: flattenDisks
      summary: Flatten many clones
      x-role: user
      parameters: [*key]
      requestBody:
        required: true
        content: {application/json: {schema: {allOf: [*names, {$ref: "#/components/schemas/Flatten"}]}}}
      responses: *gives_outcomes
  /v1/tenants/{tenant}/disks/{disk}/protect:
    parameters: [*tenant, *disk]
    post:
      operationId: protectDisk
      summary: Keep a disk from being removed, reset or rolled back
      x-role: user
      parameters: [*key]
      responses: *gives_nothing
  /v1/tenants/{tenant}/bulk/protect:
    parameters: [*tenant]
    post:
      operationId: protectDisks
      summary: Protect many disks or snapshots
      x-role: user
      parameters: [*key]
      requestBody:
        required: true
        content: {application/json: {schema: *names}}
      responses: *gives_outcomes
  /v1/tenants/{tenant}/disks/{disk}/unprotect:
    parameters: [*tenant, *disk]
    post:
      operationId: unprotectDisk
      summary: End a disk's protection
      x-role: user
      parameters: [*key]
      responses: *gives_nothing
  /v1/tenants/{tenant}/bulk/unprotect:
    parameters: [*tenant]
    post:
      operationId: unprotectDisks
      summary: End the protection of many
      x-role: user
      parameters: [*key]
      requestBody:
        required: true
        content: {application/json: {schema: *names}}
      responses: *gives_outcomes
  /v1/tenants/{tenant}/disks/{disk}/snapshots/{snapshot}/protect:
    parameters: [*tenant, *disk, *snapshot]
    post:
      operationId: protectSnapshot
      summary: Keep a snapshot from being removed
      x-role: user
      parameters: [*key]
      responses: *gives_nothing
  /v1/tenants/{tenant}/disks/{disk}/snapshots/{snapshot}/unprotect:
    parameters: [*tenant, *disk, *snapshot]
    post:
      operationId: unprotectSnapshot
      summary: End a snapshot's protection
      x-role: user
      parameters: [*key]
      responses: *gives_nothing
  /v1/tenants/{tenant}/disks/{disk}/on-stop:
    parameters: [*tenant, *disk]
    post:
      operationId: setOnStopOfDisk
      summary: Say what becomes of a clone when its VM stops
      x-role: user
      parameters: [*key]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/OnStop"}}}
      responses: *gives_nothing
  /v1/tenants/{tenant}/bulk/on-stop:
    parameters: [*tenant]
    post:
      operationId: setOnStopOfDisks
      summary: The same for many
      x-role: user
      parameters: [*key]
      requestBody:
        required: true
        content: {application/json: {schema: {allOf: [*names, {$ref: "#/components/schemas/OnStop"}]}}}
      responses: *gives_outcomes
  /v1/hosts/{host}/allow:
    parameters: [&host_in_path {name: host, in: path, required: true, schema: *name}]
    get:
      operationId: getAllowance
      summary: The patterns of the disks that a host may take unasked
      x-role: reader
      x-all-tenants: true
      responses: &gives_allowance
        "200":
          description: The host's patterns
          content:
            application/json:
              schema: {type: object, required: [patterns], properties: {patterns: {type: array, items: {type: string}}}}
        default: *error
    post:
      operationId: allowHost
      summary: Add to those patterns, or take some away. Each is a disk's full name, or the start of one and a star
      x-role: admin
      x-all-tenants: true
      parameters: [*key]
      requestBody:
        required: true
        content:
          application/json:
            schema: {properties: {patterns: {type: array, items: {type: string}}, remove: {type: boolean}}}
      responses: *gives_allowance
  /v1/hosts/{host}/revoke:
    parameters: [*host_in_path]
    post:
      operationId: revokeHost
      summary: End a host's credential and its connections. With `force`, even if no host is registered with one
      x-role: admin
      x-all-tenants: true
      parameters: [*key]
      requestBody:
        content: {application/json: {schema: {properties: {force: {type: boolean}}}}}
      responses: *gives_nothing
  /v1/tenants/{tenant}/schedules:
    parameters: [*tenant]
    get:
      operationId: listSchedules
      summary: List the tenant's schedules
      x-role: reader
      parameters: [*after, *limit]
      responses:
        "200": {$ref: "#/components/responses/Schedules"}
        default: *error
    post:
      operationId: createSchedule
      summary: Take snapshots of the tenant's disks at set times
      x-role: admin
      parameters: [*key]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewSchedule"}}}
      responses:
        "201": {$ref: "#/components/responses/Schedule"}
        default: *error
  /v1/tenants/{tenant}/schedules/{schedule}:
    parameters: [*tenant, {name: schedule, in: path, required: true, schema: *name}]
    delete:
      operationId: removeSchedule
      summary: Remove a schedule. Its restore points stay
      x-role: admin
      parameters:
        - *key
        - {name: with_snapshots, in: query, description: Remove its snapshots too, schema: {type: boolean}}
      responses: *gives_nothing
  /v1/schedules:
    get:
      operationId: listClusterSchedules
      summary: List all schedules
      x-role: reader
      x-all-tenants: true
      parameters: [*after, *limit]
      responses:
        "200": {$ref: "#/components/responses/Schedules"}
        default: *error
    post:
      operationId: createClusterSchedule
      summary: Take snapshots of every tenant's disks at set times
      x-role: admin
      x-all-tenants: true
      parameters: [*key]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewSchedule"}}}
      responses:
        "201": {$ref: "#/components/responses/Schedule"}
        default: *error
  /v1/schedules/{schedule}:
    parameters: [{name: schedule, in: path, required: true, schema: *name}]
    delete:
      operationId: removeClusterSchedule
      summary: Remove a schedule. Its restore points stay
      x-role: admin
      x-all-tenants: true
      parameters:
        - *key
        - {name: with_snapshots, in: query, description: Remove its snapshots too, schema: {type: boolean}}
      responses: *gives_nothing
  /v1/tenants/{tenant}/trash:
    parameters: [*tenant]
    get:
      operationId: listTrash
      summary: List the removed disks that can be brought back
      x-role: reader
      parameters: [*after, *limit]
      responses:
        "200": {$ref: "#/components/responses/Trash"}
        default: *error
  /v1/tenants/{tenant}/trash/{disk}/restore:
    parameters: [*tenant, *disk]
    post:
      operationId: restoreDisk
      summary: Bring a removed disk back
      x-role: user
      parameters: [*key]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Restore"}}}
      responses: *gives_nothing
  /v1/tenants/{tenant}/trash/{disk}:
    parameters: [*tenant, *disk]
    delete:
      operationId: purgeDisk
      summary: Remove it for good
      x-role: user
      parameters:
        - *key
        - {name: id, in: query, description: By default all of that name, schema: {type: string}}
      responses: *gives_nothing
  /v1/trash:
    patch:
      operationId: setTrashTime
      summary: Say how long disks that are removed from now on are kept. 0 turns the trash off
      x-role: admin
      x-all-tenants: true
      parameters: [*key]
      requestBody:
        required: true
        content: {application/json: {schema: {required: [keep_seconds], properties: {keep_seconds: {type: integer}}}}}
      responses: *gives_nothing
  /v1/tenants/{tenant}/erase:
    parameters: [*tenant]
    post:
      operationId: eraseTenant
      summary: Remove a tenant with all its disks, and destroy its key. Repeat it, with a new idempotency key, until it is completed
      x-role: admin
      x-all-tenants: true
      parameters: [*key]
      responses:
        "200": {$ref: "#/components/responses/Erasure"}
        default: *error
  /v1/tenants/{tenant}/busiest:
    parameters: [*tenant]
    get:
      operationId: listBusiestDisks
      summary: The tenant's busiest disks, in a part of the last day
      x-role: reader
      parameters:
        - {name: since, in: query, required: true, schema: {type: integer}}
        - {name: until, in: query, schema: {type: integer}}
        - *limit
      responses:
        "200": {$ref: "#/components/responses/Busiest"}
        default: *error
  /v1/busiest:
    get:
      operationId: listAllBusiestDisks
      summary: The same for the whole cluster
      x-role: reader
      x-all-tenants: true
      parameters:
        - {name: since, in: query, required: true, schema: {type: integer}}
        - {name: until, in: query, schema: {type: integer}}
        - *limit
      responses:
        "200": {$ref: "#/components/responses/Busiest"}
        default: *error

  /v1/tenants/{tenant}/disks/{disk}/stopped:
    parameters: [*tenant, *disk]
    post:
      operationId: noteStop
      summary: Say that the disk's VM has stopped, and was not saved. It then becomes what `on-stop` has set
      x-role: user
      parameters: [*key]
      responses: *gives_nothing
  /v1/tenants/{tenant}/bulk/stopped:
    parameters: [*tenant]
    post:
      operationId: noteStops
      summary: The same for many
      x-role: user
      parameters: [*key]
      requestBody:
        required: true
        content: {application/json: {schema: *names}}
      responses: *gives_outcomes

components:
  securitySchemes:
    token: {type: http, scheme: bearer}

  parameters:
    Tenant: {name: tenant, in: path, required: true, schema: *name}
    Disk: {name: disk, in: path, required: true, schema: *name}
    Snapshot: {name: snapshot, in: path, required: true, schema: *name}
    After: {name: after, in: query, description: The `next` of the page before, schema: {type: string}}
    Limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
    Usage:
      name: usage
      in: query
      description: Add `used_bytes` and the count of snapshots or clones, which takes longer
      schema: {type: boolean, default: false}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: For an hour, the same call with the same key takes effect once and gets the same answer, at any manager
      schema: {type: string, minLength: 1, maxLength: 255}

  responses:
    Error:
      description: A refusal or a failure
      headers:
        Retry-After: {description: "Seconds, with 429 and 503", schema: {type: integer}}
      content:
        application/json:
          schema: {type: object, required: [error], properties: {error: {$ref: "#/components/schemas/Error"}}}
    Done:
      description: Done
      content: {application/json: {schema: {type: object, properties: {warning: {type: string}}}}}
    Index:
      description: What this manager serves
      content:
        application/json:
          schema:
            type: object
            required: [version, token, routes]
            properties:
              version: {type: string}
              token: {$ref: "#/components/schemas/Token"}
              routes:
                type: array
                items:
                  type: object
                  required: [method, path, role, all_tenants, takes]
                  properties:
                    method: {type: string}
                    path: {type: string}
                    role: &role {$ref: "#/components/schemas/Role"}
                    all_tenants: {type: boolean}
                    takes: {type: array, items: {type: string}, description: "Its body's fields, or its query's parameters"}
    Cluster:
      description: The cluster, as a platform needs to know it
      content:
        application/json:
          schema:
            type: object
            required: [hosts, capacity_bytes, free_bytes]
            properties:
              capacity_bytes: {type: integer, description: "Of the pool, for one copy"}
              free_bytes: {type: integer, description: What guests can add before writes are refused}
              hosts:
                type: array
                items:
                  type: object
                  required: [name, up, socket]
                  properties: {name: {type: string}, up: {type: boolean}, socket: {type: string}}
    Status:
      description: Health
      content:
        application/json:
          schema:
            type: object
            required: [health, maintenance, problems, capacity]
            properties:
              health: {enum: [ok, degraded, unavailable]}
              maintenance: {type: boolean, description: Health is degraded only by machines that are away on purpose}
              capacity:
                type: object
                description: Bytes are those of one copy, as stored. What is not known is null
                properties:
                  provisioned_bytes: {type: [integer, "null"], description: The sum of all disks' sizes}
                  image_bytes: {type: [integer, "null"]}
                  desktop_bytes: {type: [integer, "null"]}
                  snapshot_bytes: {type: [integer, "null"]}
                  garbage_bytes: {type: [integer, "null"]}
                  compression_ratio: {type: [number, "null"]}
                  growth_bytes_per_day: {type: [integer, "null"]}
                  days_left: {type: [number, "null"], description: Also null while the data is not growing}
              problems:
                type: array
                items:
                  type: object
                  required: [severity, what, why, action, code, cause, planned, runbook]
                  properties:
                    severity: {enum: [warning, degraded, unavailable]}
                    what: {type: string}
                    why: {type: string}
                    action: {type: string}
                    code: {type: [string, "null"], description: Never changes. The runbook lists them}
                    cause: {type: [string, "null"], description: The code of the problem to see to first}
                    planned: {type: boolean}
                    runbook: {type: [string, "null"]}
    Disk:
      description: A disk
      content: {application/json: {schema: {$ref: "#/components/schemas/Disk"}}}
    Disks:
      description: A page of disks
      content:
        application/json:
          schema:
            type: object
            required: [items, next]
            properties:
              items: {type: array, items: {$ref: "#/components/schemas/Disk"}}
              next: &next {type: [string, "null"], description: Give it as `after` for the next page. Null on the last}
    Snapshot:
      description: A snapshot
      content: {application/json: {schema: {$ref: "#/components/schemas/Snapshot"}}}
    Snapshots:
      description: A page of snapshots
      content:
        application/json:
          schema:
            type: object
            required: [items, next]
            properties:
              items: {type: array, items: {$ref: "#/components/schemas/Snapshot"}}
              next: *next
    Schedule:
      description: A schedule
      content: {application/json: {schema: {$ref: "#/components/schemas/Schedule"}}}
    Schedules:
      description: A page of schedules
      content:
        application/json:
          schema:
            type: object
            required: [items, next]
            properties:
              items: {type: array, items: {$ref: "#/components/schemas/Schedule"}}
              next: *next
    Names:
      description: The new disks
      content: {application/json: {schema: *names}}
    Export:
      description: How the client reaches it over NBD
      content:
        application/json:
          schema:
            type: object
            required: [host, socket, export, uri]
            properties:
              host: {type: string}
              socket: {type: string, description: The host's unix socket}
              export: {type: string, description: "The name to open, which is a secret"}
              uri: {type: string, description: "`nbd+unix:///EXPORT?socket=SOCKET`"}
              warning: {type: string}
    Outcomes:
      description: What became of each name, in their order. One failure does not stop the others
      content:
        application/json:
          schema:
            type: object
            required: [items, failed]
            properties:
              failed: {type: integer}
              items:
                type: array
                items:
                  type: object
                  required: [name]
                  properties:
                    name: {type: string}
                    error: {$ref: "#/components/schemas/Error"}
                    host: {type: string}
                    socket: {type: string}
                    export: {type: string}
                    uri: {type: string}
                    warning: {type: string}
    Token:
      description: A token, with its secret
      content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
    Tokens:
      description: A page of tokens
      content:
        application/json:
          schema:
            type: object
            required: [items, next]
            properties:
              items: {type: array, items: {$ref: "#/components/schemas/Token"}}
              next: *next
    AuditEntries:
      description: A page of the audit log
      content:
        application/json:
          schema:
            type: object
            required: [items, next, through, oldest]
            properties:
              items: {type: array, items: {$ref: "#/components/schemas/AuditEntry"}}
              next: *next
              through: {type: integer, description: "To follow the log, ask again later with this as `after`"}
              oldest: {type: integer, description: Entries with lower numbers have been dropped}
    Tenant:
      description: A tenant
      content: {application/json: {schema: {$ref: "#/components/schemas/Tenant"}}}
    Tenants:
      description: A page of tenants
      content:
        application/json:
          schema:
            type: object
            required: [items, next]
            properties:
              items: {type: array, items: {$ref: "#/components/schemas/Tenant"}}
              next: *next
    Images:
      description: A page of images
      content:
        application/json:
          schema:
            type: object
            required: [items, next]
            properties:
              items: {type: array, items: {$ref: "#/components/schemas/OfferedImage"}}
              next: *next
    Flattening:
      description: A disk's flattening
      content:
        application/json:
          schema:
            type: object
            required: [running, flat, copied_bytes, total_bytes, trouble]
            properties:
              running: {type: boolean}
              flat: {type: boolean, description: Neither the disk nor any of its snapshots is a clone}
              copied_bytes: {type: integer}
              total_bytes: {type: integer}
              trouble: {type: [string, "null"]}
    Erasure:
      description: How far an erasure has come
      content:
        application/json:
          schema:
            type: object
            required: [completed, outstanding]
            properties:
              completed: {type: [integer, "null"], description: When the last copy of the key was gone}
              outstanding: {type: array, items: {type: string}, description: Who may still have one}
    Busiest:
      description: The busiest first, in whole periods
      content:
        application/json:
          schema:
            type: object
            required: [since, until, items]
            properties:
              since: {type: integer}
              until: {type: integer}
              items:
                type: array
                items:
                  required: [name, host, io]
                  properties: {name: {type: string}, host: {type: string}, io: {$ref: "#/components/schemas/Io"}}
    BackupJobs:
      description: A page of backup jobs
      content:
        application/json:
          schema:
            type: object
            required: [items, next]
            properties:
              items: {type: array, items: {$ref: "#/components/schemas/BackupJob"}}
              next: *next
    Trash:
      description: A page of removed disks
      content:
        application/json:
          schema:
            type: object
            required: [items, next]
            properties:
              items: {type: array, items: {$ref: "#/components/schemas/TrashedDisk"}}
              next: *next

  schemas:
    Name: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]*$", maxLength: 100}
    Image: {type: string, description: "`DISK@SNAPSHOT`, or `OWNER:DISK@SNAPSHOT` for one that another tenant offers"}
    Names:
      type: object
      required: [names]
      properties:
        names: {type: array, items: {type: string}, maxItems: 10000}
    Labels:
      type: object
      description: "Up to 1,024 bytes in all. A value is printable ASCII, with no comma"
      maxProperties: 16
      propertyNames: {pattern: "^[A-Za-z0-9][A-Za-z0-9._/-]*$", maxLength: 63}
      additionalProperties: {type: string}
    LabelChange:
      type: object
      properties:
        set: *labels
        remove: {type: array, items: {type: string}}
    Limits:
      type: object
      properties:
        weight: {type: integer, minimum: 1, maximum: 1000}
        iops: {type: integer, description: 0 for no limit}
        bandwidth: {type: integer, description: Bytes a second; 0 for no limit}
    Attach:
      type: object
      properties:
        host: {type: string, description: "By default the disk's owner, or the least loaded"}
        kind: &kind {$ref: "#/components/schemas/ClientKind"}
        multi_conn: {type: boolean, description: "For a tool that makes several connections at once, and is behind no proxy"}
        force: {type: boolean, description: "Take a disk that is in use, and cut off its client"}
    ClientKind:
      enum: [vm, tool, relayed, libvirt]
      default: vm
      description: |
        `vm`: one process with one connection; the attachment ends when that closes the disk.
        `tool`: one process at a time, with one connection. fio, `qemu-img`, `nbdcopy` and `nbdinfo` get any number, and so does every program with `multi_conn`.
        `relayed`: a client that is remote or behind a proxy.
        `libvirt`: gives the disk's plain name, for a VM whose attachment Millpond's libvirt hook makes.
    Detach:
      type: object
      properties:
        force: {type: boolean, description: Cut off its clients}
    Migrate:
      type: object
      required: [host]
      properties:
        host: {type: string}
        relayed: {type: boolean, description: The destination is remote or behind a proxy}
    Reset:
      type: object
      properties:
        snapshot: *image
        force: {type: boolean, description: "Even if that cuts off a client, wipes a disk that is no clone, or shrinks one"}
    Disk:
      type: object
      required: [name, id, size, parent, owner, migrating_to, created, labels, limits, attachments,
                 protected, resets_on_stop, next_image]
      properties:
        name: {type: string}
        id: {type: string, description: It stays through a rename}
        size: {type: integer}
        parent: {type: [string, "null"], description: The snapshot that it was cloned from}
        owner: {type: [string, "null"], description: The host that serves it}
        migrating_to: {type: [string, "null"]}
        created: {type: integer}
        labels: *labels
        limits: *limits
        protected: {type: boolean}
        resets_on_stop: {type: boolean}
        lag_seconds: {type: [integer, "null"], description: "The age of its newest restore point. Null if it has none, or without `usage`"}
        next_image: {type: [string, "null"]}
        loss: {type: string, description: Why it is down until an operator accepts a loss}
        used_bytes: {type: integer, description: With `usage`}
        snapshots: {type: integer, description: With `usage`}
        attachments:
          type: array
          items:
            type: object
            required: [host, kind, state, connected]
            properties:
              host: {type: string}
              kind: *kind
              state: {enum: [active, next, idle], description: "`next` is a migration's destination. `idle` is in nobody's way"}
              connected: {type: [boolean, "null"], description: Null if its host does not answer}
    NewSchedule:
      type: object
      required: [name]
      properties:
        name: *name
        label: {type: string, description: "Only disks that match this, such as `tier=gold,vip`"}
        every_minutes: {type: integer, description: "It divides a day, or is a week. By default an hour, a day or a week, as the snapshots are kept"}
        at: {type: string, description: "One of its times, in UTC: `02:30`, or `sat 02:30` if it is weekly"}
        keep_last: {type: integer}
        keep_hourly: {type: integer}
        keep_daily: {type: integer}
        keep_weekly: {type: integer}
        backup: {type: boolean, description: Back each snapshot up. By default the restore points are kept like the snapshots}
        backup_last: {type: integer}
        backup_hourly: {type: integer}
        backup_daily: {type: integer}
        backup_weekly: {type: integer}
        freeze: {type: boolean, description: Have each libvirt guest's agent freeze its file systems for the snapshot}
        replace: {type: boolean, description: "If it exists, give it these settings in place of its own"}
    Schedule:
      type: object
      required: [name, tenant, label, every_minutes, at, keep, backup, freeze, created, next_run, last_run]
      properties:
        name: {type: string}
        tenant: {type: [string, "null"], description: Null if it is for every tenant}
        label: {type: [string, "null"]}
        every_minutes: {type: integer}
        at: {type: string}
        keep:
          type: object
          properties: &retention {last: {type: integer}, hourly: {type: integer}, daily: {type: integer}, weekly: {type: integer}}
        backup: {type: [object, "null"], properties: *retention}
        created: {type: integer}
        freeze: {type: boolean}
        next_run: {type: integer}
        last_run:
          type: [object, "null"]
          properties:
            due: {type: integer}
            began: {type: integer}
            ended: {type: integer}
            disks: {type: integer}
            failed_disks: {type: integer}
            unfrozen_disks: {type: integer, description: Whose snapshots were taken though their guests could not be frozen}
            failures:
              type: array
              description: The first ten
              items: {type: object, properties: {disk: {type: string}, error: {type: string}}}
    Snapshot:
      type: object
      required: [name, size, created]
      properties:
        name: {type: string}
        size: {type: integer}
        created: {type: integer}
        used_bytes: {type: integer, description: With `usage`}
        protected: {type: boolean}
        clones: {type: integer, description: With `usage`}
    Role:
      enum: [reader, user, admin]
      description: A reader only looks. A user also changes disks. An admin also makes and revokes tokens
    Token:
      type: object
      required: [name, tenant, role, created, expires]
      properties:
        name: {type: string}
        tenant: {type: [string, "null"], description: Null for all tenants}
        role: *role
        created: {type: integer}
        expires: {type: [integer, "null"]}
        secret: {type: string, description: "What to send as the bearer token. It is given once, when the token is made"}
    NewToken:
      type: object
      required: [name]
      properties:
        name: *name
        role: *role
        expires: {type: integer, description: "By default, and at the latest, when the caller's own token does"}
    AuditEntry:
      type: object
      required: [number, time, actor, source, command, operation, subjects, details]
      properties:
        number: {type: integer, description: "Its place in the cluster's log, from 1"}
        time: {type: integer}
        actor: {type: [string, "null"], description: "`user NAME`, `token TENANT:NAME`, `token NAME` or `manager`"}
        source: {type: [string, "null"], description: "The caller's address, or the machine of a command"}
        command: {type: string, description: All entries of one call have the same}
        operation: {type: string, description: "As the command line names it, such as `snapshot create`"}
        subjects: {type: array, items: {type: string}, description: What this commit changed}
        details: {type: string, description: "The call's arguments, for people"}
    TenantSettings:
      type: object
      properties:
        quota_bytes: &quota {type: [integer, "null"], description: "The most that its disks' sizes may add up to. Null for no limit"}
        max_disks: &most {type: [integer, "null"], description: Null for no limit}
        max_snapshots_per_disk: *most
        weight: &weight {type: integer, minimum: 1, maximum: 1000, description: Its share under overload}
        disk_iops: &disk_limit {type: integer, description: "For each of its disks, a second. 0 for no limit"}
        disk_bandwidth: *disk_limit
    Tenant:
      type: object
      required: [name, number, created, quota_bytes, max_disks, max_snapshots_per_disk, weight, disk_iops, disk_bandwidth,
                 disks, provisioned_bytes, used_bytes, stored_bytes, backup_bytes, io]
      properties:
        name: {type: string}
        number: {type: integer, description: Tells it from any other tenant that has had its name}
        created: {type: integer}
        quota_bytes: *quota
        max_disks: *most
        max_snapshots_per_disk: *most
        weight: *weight
        disk_iops: *disk_limit
        disk_bandwidth: *disk_limit
        disks: {type: integer}
        provisioned_bytes: {type: integer, description: The sum of its disks' sizes}
        used_bytes: {type: integer, description: "The data of its disks and snapshots, before compression"}
        stored_bytes: {type: [integer, "null"], description: What one copy of that takes in the pool}
        backup_bytes: {type: integer, description: What its restore points took in the bucket when that was last listed}
        io: {$ref: "#/components/schemas/Io"}
    Io:
      type: object
      required: [reads, writes, read_bytes, written_bytes]
      properties:
        reads: {type: integer}
        writes: {type: integer}
        read_bytes: {type: integer}
        written_bytes: {type: integer}
    Offer:
      type: object
      properties:
        tenants: {type: array, items: {type: string}}
        all: {type: boolean, description: "Every tenant, present and future"}
    OfferedImage:
      type: object
      required: [name, size, created]
      properties:
        name: *image
        size: {type: integer}
        created: {type: integer}
        all: {type: boolean, description: Only its owner is told these two}
        tenants: {type: array, items: {type: string}}
    EachDisk:
      type: object
      description: Give one of `names`, `prefix` and `all`
      required: [snapshot]
      properties:
        snapshot: *name
        names: {type: array, items: {type: string}}
        prefix: {type: string}
        all: {type: boolean, description: All of the tenant's disks}
    BackupChoice:
      type: object
      description: Give `names`, or `all`, or any of `prefix` and `labels`
      properties:
        names: {type: array, items: {type: string}, description: "Each `DISK` or `DISK@SNAPSHOT`"}
        prefix: {type: string}
        labels: {$ref: "#/components/schemas/Labels"}
        all: {type: boolean, description: All of the tenant's disks}
    BackupJob:
      type: object
      required: [name, state, asked, host, done_bytes, total_bytes, error]
      properties:
        name: {type: string, description: "`DISK@SNAPSHOT`"}
        state:
          enum: [none, waiting, running, failing, done]
          description: "`none` if it was never asked for, or cancelled. `done` stays when its restore point is removed"
        asked: {type: [integer, "null"]}
        host: {type: [string, "null"]}
        done_bytes: {type: integer}
        total_bytes: {type: integer}
        error: {type: [string, "null"], description: Why it is failing. Only a token for all tenants is told}
    RestorePoint:
      type: object
      required: [name, disk, disk_id, snapshot, created, size, changed_bytes, stored_bytes]
      properties:
        name: {type: string, description: "`DISK@IDENTITY`"}
        disk: {type: string, description: The name that its disk had then}
        disk_id: {type: string, description: Tells disks of one name apart}
        snapshot: {type: string}
        created: {type: integer}
        size: {type: integer}
        changed_bytes: {type: integer, description: Since the point that it was stored as a difference from}
        stored_bytes: {type: integer, description: What that took in the bucket}
    RestoreJob:
      type: object
      required: [name, point, state, asked, ended, error]
      properties:
        name: {type: string, description: Of the new disk}
        point: {type: string}
        state: {enum: [waiting, running, done, failed]}
        asked: {type: integer}
        ended: {type: [integer, "null"]}
        error: {type: [string, "null"], description: "Why it failed. If that lies with the provider, only a token for all tenants is told more"}
    Flatten: {type: object, properties: {cancel: {type: boolean}}}
    OnStop:
      type: object
      description: What is left out stays
      properties:
        reset: {type: boolean, description: At every stop}
        next_image: {type: [string, "null"], description: A snapshot to take at the next stop. Null cancels that}
    Restore:
      type: object
      properties:
        id: {type: string, description: By default the last one of that name}
        name: {type: string, description: By default the one that it had}
    TrashedDisk:
      type: object
      required: [name, id, size, removed, expires]
      properties:
        name: {type: string}
        id: {type: string}
        size: {type: integer}
        removed: {type: integer}
        expires: {type: integer}
    Error:
      type: object
      required: [code, message, outcome_unknown]
      properties:
        message: {type: string, description: For people. It may change}
        outcome_unknown: {type: boolean, description: "The call may have taken effect, wholly or in part. If false, it has not"}
        code:
          oneOf:
            - {const: invalid, x-status: 400}
            - {const: unauthenticated, x-status: 401}
            - {const: forbidden, x-status: 403}
            - {const: not_found, x-status: 404}
            - {const: no_such_route, x-status: 404}
            - {const: method_not_allowed, x-status: 405}
            - {const: too_slow, x-status: 408}
            - {const: exists, x-status: 409}
            - {const: busy, x-status: 409}
            - {const: over_quota, x-status: 409}
            - {const: no_space, x-status: 409, description: The pool is full}
            - {const: key_expired, x-status: 410, description: "The call was cut short minutes ago, and can no longer be finished"}
            - {const: length_required, x-status: 411}
            - {const: too_large, x-status: 413}
            - {const: key_reused, x-status: 422, description: The idempotency key was given to another call}
            - {const: too_frequent, x-status: 429}
            - {const: internal, x-status: 500}
            - {const: unavailable, x-status: 503, description: "Send it again with the same key, to any manager"}
