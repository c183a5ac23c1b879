openapi: 3.0.3
info:
  title: Coppice
  version: "1"
  description: |
    Any node answers. Every call but this description needs a token, as a bearer token or as the password of
    basic authentication. A change answered with 504 may or may not have been made, and is safe to repeat; one
    answered with any other error was not made.

    A change may send `Coppice-Premise: none`. If it depends on some other state, it gets 412 and that
    state in the same header, and is to be sent again with that. A request that is held up then undoes nothing that came later.
  license: { name: Apache-2.0 }
security: [{ token: [] }]

paths:
  /api/v1/openapi.yaml:
    get:
      operationId: describe
      summary: This description
      security: []
      responses:
        "200": { description: The description, content: { application/yaml: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/whoami:
    get:
      operationId: whoami
      summary: What the caller's token allows
      responses:
        "200": { $ref: "#/components/responses/Credential" }
        default: { $ref: "#/components/responses/Error" }

  /api/v1/repos:
    get:
      operationId: listRepos
      summary: List the repositories that the token may read
      parameters:
        - { name: stale, in: query, description: "Take this node's copy if it cannot reach the catalog group, which otherwise gets 503", schema: { type: boolean } }
      responses:
        "200": { $ref: "#/components/responses/Repos" }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: createRepo
      summary: Create an empty repository (admin)
      requestBody: { $ref: "#/components/requestBodies/Repo" }
      responses:
        "200": { $ref: "#/components/responses/Repo" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}:
    parameters:
      - { $ref: "#/components/parameters/repo" }
    put:
      operationId: setTrunk
      summary: Rename the repository, or make another branch its trunk (admin)
      description: An empty field is left as it is. A new trunk that does not exist is created at the old one's tip.
      requestBody: { $ref: "#/components/requestBodies/Repo" }
      responses:
        "200": { $ref: "#/components/responses/Repo" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteRepo
      summary: Delete the repository, which can be undone for the grace period (admin)
      responses:
        "200": { $ref: "#/components/responses/HiddenRepo" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/hidden-repos:
    get:
      operationId: listHiddenRepos
      summary: List the deleted repositories that still take space, and unfinished restores (admin)
      responses:
        "200":
          description: Oldest first
          content:
            application/json:
              schema:
                type: object
                properties:
                  repos: { type: array, items: { $ref: "#/components/schemas/HiddenRepo" } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/hidden-repos/{name}/undelete:
    parameters: [{ name: name, in: path, required: true, schema: { type: string } }]
    post:
      operationId: undeleteRepo
      summary: Bring back the last deleted repository of that name (admin)
      responses:
        "200": { $ref: "#/components/responses/Repo" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/hidden-repos/{name}/restore:
    parameters: [{ name: name, in: path, required: true, schema: { type: string } }]
    delete:
      operationId: giveUpRestore
      summary: Give up the unfinished restore to that name (admin)
      responses:
        "200": { $ref: "#/components/responses/HiddenRepo" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/rules:
    parameters:
      - { $ref: "#/components/parameters/repo" }
    get:
      operationId: listRules
      summary: List the rules on content
      responses:
        "200":
          description: The rules
          content:
            application/json:
              schema: { type: object, required: [rules], properties: { rules: { type: array, items: { $ref: "#/components/schemas/ContentRule" } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: addRule
      summary: Add a rule on content, unless a different one has its name (admin)
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/ContentRule" } } }
      responses:
        "200": { description: The rule, content: { application/json: { schema: { $ref: "#/components/schemas/ContentRule" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/rules/{name}:
    parameters:
      - { $ref: "#/components/parameters/repo" }
      - { name: name, in: path, required: true, schema: { type: string } }
    put:
      operationId: replaceRule
      summary: Add a rule on content, or replace the one that has its name (admin)
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/ContentRule" } } }
      responses:
        "200": { description: The rule, content: { application/json: { schema: { $ref: "#/components/schemas/ContentRule" } } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: removeRule
      summary: Remove a rule on content (admin)
      responses:
        "200": { description: The rule, content: { application/json: { schema: { $ref: "#/components/schemas/ContentRule" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/violations:
    parameters:
      - { $ref: "#/components/parameters/repo" }
    get:
      operationId: listViolations
      summary: List the last 100 updates that broke a rule on content, as far as running nodes remember (admin)
      responses:
        "200":
          description: The violations, newest first
          content:
            application/json:
              schema:
                type: object
                required: [violations, silent]
                properties:
                  violations: { type: array, items: { $ref: "#/components/schemas/Violation" } }
                  silent: { type: integer, description: How many nodes did not answer. }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/webhooks:
    parameters:
      - { $ref: "#/components/parameters/repo" }
    get:
      operationId: listWebhooks
      summary: List the webhooks, and what has become of their events (admin)
      responses:
        "200":
          description: The webhooks
          content:
            application/json:
              schema: { type: object, required: [webhooks], properties: { webhooks: { type: array, items: { $ref: "#/components/schemas/Webhook" } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: addWebhook
      summary: Add a webhook, or replace the one that has the same URL, events and prefixes (admin)
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Webhook" } } }
      responses:
        "200": { description: The webhook, content: { application/json: { schema: { $ref: "#/components/schemas/Webhook" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/webhooks/{id}:
    parameters:
      - { $ref: "#/components/parameters/repo" }
      - { name: id, in: path, required: true, schema: { type: string } }
    patch:
      operationId: changeWebhook
      summary: Change a webhook, and keep the events that wait for it (admin)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                url: { type: string }
                secret: { type: string }
                origin: { type: string }
                events: { type: array, items: { type: string }, description: Events of other kinds that wait are dropped. }
                "on": { type: boolean }
      responses:
        "200": { description: The webhook, content: { application/json: { schema: { $ref: "#/components/schemas/Webhook" } } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: removeWebhook
      summary: Remove a webhook, and the events that wait for it (admin)
      responses:
        "200": { description: The webhook, content: { application/json: { schema: { $ref: "#/components/schemas/Webhook" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/policy:
    parameters:
      - { $ref: "#/components/parameters/repo" }
    get:
      operationId: readPolicy
      summary: Read a repository's rules and settings
      responses:
        "200": { $ref: "#/components/responses/Policy" }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: replacePolicy
      summary: Replace them, if they are still at the version given (admin)
      requestBody: { $ref: "#/components/requestBodies/Policy" }
      responses:
        "200": { $ref: "#/components/responses/Policy" }
        default: { $ref: "#/components/responses/Error" }

  /api/v1/repos/{repo}/refs:
    parameters:
      - { $ref: "#/components/parameters/repo" }
      - { $ref: "#/components/parameters/prefix" }
      - { $ref: "#/components/parameters/limit" }
      - { name: after, in: query, description: The "next" of the page before, schema: { type: string } }
    get:
      operationId: listRefs
      summary: List refs in name order. It asks every shard, and fails rather than leave any out.
      responses:
        "200": { $ref: "#/components/responses/Refs" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/refs/{ref}:
    parameters:
      - { $ref: "#/components/parameters/repo" }
      - { $ref: "#/components/parameters/ref" }
    get:
      operationId: readRef
      summary: Read a ref, as of every change acknowledged so far
      responses:
        "200": { $ref: "#/components/responses/Ref" }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: moveRef
      summary: Create or move a ref by compare-and-swap, to an object that the repository has (write)
      description: >-
        The rules of a push apply. The answer is 409 if the ref is at neither the old tip nor the new,
        or if it is to be created and another caller has put it at the new.
        A commit that is put to refs/for/BRANCH goes through the merge queue, and the answer is the update of BRANCH.
      requestBody: { $ref: "#/components/requestBodies/Swap" }
      responses:
        "200": { $ref: "#/components/responses/Update" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteRef
      summary: Delete a ref by compare-and-swap (write)
      parameters: [{ name: old, in: query, required: true, schema: { $ref: "#/components/schemas/ID" } }]
      responses:
        "200": { $ref: "#/components/responses/Update" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/log/refs/{ref}:
    parameters:
      - { $ref: "#/components/parameters/repo" }
      - { $ref: "#/components/parameters/ref" }
      - { $ref: "#/components/parameters/limit" }
      - { name: before, in: query, description: Only earlier updates, schema: { $ref: "#/components/schemas/Time" } }
      - { name: partial, in: query, description: "Take a page that reaches a lost part of the log, which otherwise gets 410", schema: { type: boolean } }
    get:
      operationId: readLog
      summary: Who moved a ref, when and from what, latest first
      responses:
        "200": { $ref: "#/components/responses/Log" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/agreements/{server}/refs:
    parameters:
      - { $ref: "#/components/parameters/repo" }
      - { name: server, in: path, required: true, schema: { type: string } }
      - { $ref: "#/components/parameters/limit" }
      - { name: after, in: query, schema: { type: string } }
      - { name: witness, in: query, description: "A credential's name, whose word is to count in place of the caller's", schema: { type: string } }
    get:
      operationId: listAgreements
      summary: For `coppice mirror`, the last tip that each ref had both here and on another server
      description: One is in doubt while another tip is being sent, after a recovery, or if neither the caller nor an administrator recorded it.
      responses:
        "200":
          description: A page of agreements
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Agreements" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/agreements/{server}/refs/{ref}:
    parameters:
      - { $ref: "#/components/parameters/repo" }
      - { name: server, in: path, required: true, schema: { type: string } }
      - { $ref: "#/components/parameters/ref" }
    put:
      operationId: swapAgreement
      summary: Change such an agreement by compare-and-swap; a new id of zeros removes it (write)
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/AgreementSwap" }
      responses:
        "200": { $ref: "#/components/responses/Update" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/line/refs/{ref}:
    parameters:
      - { $ref: "#/components/parameters/repo" }
      - { $ref: "#/components/parameters/ref" }
    get:
      operationId: readLine
      summary: The packs and bases that hold a ref's history
      responses:
        "200": { description: The line, content: { application/json: { schema: { $ref: "#/components/schemas/Line" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/explain/refs/{ref}:
    parameters:
      - { $ref: "#/components/parameters/repo" }
      - { $ref: "#/components/parameters/ref" }
      - { name: have, in: query, description: Commits that the client has, schema: { type: array, items: { $ref: "#/components/schemas/ID" } } }
    get:
      operationId: explainRef
      summary: A ref's record, and the packs and ranges that a fetch of it would use
      responses:
        "200": { $ref: "#/components/responses/Explanation" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/purge/refs/{ref}:
    parameters:
      - { $ref: "#/components/parameters/repo" }
      - { $ref: "#/components/parameters/ref" }
      - { name: former, in: query, description: "Keep the ref, and drop only what it has been forced away from", schema: { type: boolean } }
    post:
      operationId: purgeRef
      summary: Delete a ref and drop its history, with no grace period (admin)
      responses:
        "200":
          description: The refs through which some of that history can still be fetched. While a long search goes on, blanks come first. If the purge then fails, the answer breaks off.
          content:
            application/json:
              schema:
                type: object
                required: [ref, holders]
                properties:
                  ref: { type: string }
                  deleted: { $ref: "#/components/schemas/ID" }
                  holders:
                    type: array
                    items:
                      type: object
                      required: [ref]
                      properties:
                        ref: { type: string }
                        former: { type: boolean, description: It is what the ref was before a force-push or a deletion. }
                  more: { type: boolean, description: There are over 1000 holders. }
                  unsure: { type: string, description: Why there may be holders that were not found. }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/commits:
    parameters:
      - { $ref: "#/components/parameters/repo" }
    post:
      operationId: createCommit
      summary: Commit files, under the rules of a push (write)
      description: The ref must be at the parent, or not exist; otherwise the status is 409. It is safe to send a request again.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/NewCommit" } } }
      responses:
        "200":
          description: The commit, and the update that a push of it would report. Its ids are equal if an earlier request made it.
          content: { application/json: { schema: { $ref: "#/components/schemas/Committed" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/restore:
    parameters:
      - { $ref: "#/components/parameters/repo" }
    post:
      operationId: restoreRef
      summary: Undo a force-push or a deletion, within the grace period (write)
      requestBody: { $ref: "#/components/requestBodies/Restore" }
      responses:
        "200": { $ref: "#/components/responses/Update" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/queue:
    parameters:
      - { $ref: "#/components/parameters/repo" }
      - { $ref: "#/components/parameters/branch" }
      - { $ref: "#/components/parameters/limit" }
      - { name: ended, in: query, description: "List those that have ended, the latest first", schema: { type: boolean } }
      - { name: after, in: query, description: The "next" of the page before, schema: { type: string } }
    get:
      operationId: listChanges
      summary: List the changes that wait for a branch's checks, the oldest first
      responses:
        "200":
          description: A page of changes
          content:
            application/json:
              schema:
                type: object
                required: [changes]
                properties: { changes: { type: array, items: { $ref: "#/components/schemas/Change" } }, next: { type: string } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/queue/{commit}:
    parameters:
      - { $ref: "#/components/parameters/repo" }
      - { $ref: "#/components/parameters/branch" }
      - { name: commit, in: path, required: true, description: The commit that was pushed, schema: { type: string } }
    get:
      operationId: readChange
      summary: Read a change, or wait for it to end
      parameters: [{ name: wait, in: query, description: Answer once it has ended or after this long; 1m at most, schema: { type: string } }]
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: withdrawChange
      summary: Withdraw a change of your own, or fail with 409 if it has landed (write)
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/queue/{commit}/approvals:
    parameters:
      - { $ref: "#/components/parameters/repo" }
      - { $ref: "#/components/parameters/branch" }
      - { name: commit, in: path, required: true, description: The whole id of the commit that was pushed, schema: { type: string } }
    post:
      operationId: approveChange
      summary: Approve every commit of a change that waits, but for those that you pushed
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                name: { type: string, description: The approval; by default each that you may give }
                commits: { type: array, items: { type: string }, description: Those that you have seen; a change that has any other gets 409 }
                description: { type: string }
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/events:
    parameters:
      - { $ref: "#/components/parameters/repo" }
      - { $ref: "#/components/parameters/prefix" }
      - { name: cursor, in: query, description: The id of the last event seen, schema: { type: string } }
      - { name: Last-Event-ID, in: header, description: The same; it wins, schema: { type: string } }
    get:
      operationId: streamEvents
      summary: Follow updates, as server-sent events that are in order for each ref
      description: |
        The id of every event is a cursor, which any node resumes from. A `ref` event holds an Update. A `cursor`
        event holds nothing: the first says that the watch is in place, and the rest are heartbeats. An `end`
        event holds an Error, whose status is 410 if the consumer is too far behind and has missed updates,
        if a shard has been recovered since its cursor, if the repository has been deleted or renamed, or if its cursor is another's.
      responses:
        "200": { description: The stream, content: { text/event-stream: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/fsck:
    parameters: [{ $ref: "#/components/parameters/repo" }]
    post:
      operationId: checkRepo
      summary: Prove every tip closed and every pack readable (admin)
      parameters:
        - { name: mending, in: query, schema: { type: boolean }, description: "Also mark as lost a pack for which the bucket keeps failing, while it serves others" }
      responses:
        "200":
          description: A line of JSON about once a second. The last is `done`, and is the verdict.
          content: { application/x-ndjson: { schema: { $ref: "#/components/schemas/Check" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/backup/{step}:
    parameters: [{ name: step, in: path, required: true, schema: { type: string } }]
    post:
      operationId: transferStep
      summary: Do one step of `coppice backup` or `coppice restore` (admin)
      description: The steps are private to those commands, and may change with any release.
      requestBody: { content: { application/octet-stream: {} } }
      responses:
        "200": { description: The step's answer., content: { application/octet-stream: {} } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/lost:
    parameters: [{ $ref: "#/components/parameters/repo" }]
    get:
      operationId: listLost
      summary: List the refs that are known to rest on lost packs, in the order in which to salvage them (admin)
      parameters:
        - { name: after, in: query, description: The `next` of the page before., schema: { type: string } }
        - { name: restorable, in: query, description: List instead the histories that were lately deleted or forced away., schema: { type: boolean } }
      responses:
        "200":
          description: Their lines. `salvage` is always true, and `former` and `borrowed` are false.
          content:
            application/json:
              schema:
                type: object
                properties:
                  next: { type: string }
                  lines:
                    type: array
                    items:
                      type: object
                      properties:
                        ref: { type: string }
                        line: { type: string }
                        former: { type: boolean }
                        rank: { type: integer }
                        borrowed: { type: boolean }
                        salvage: { type: boolean }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: writeOff
      summary: Stop waiting for the lost packs that no ref needs, nor could be restored from. It deletes nothing (admin)
      responses:
        "200": { description: They no longer count against the cluster's health. }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/lost/{line}/refs/{ref}:
    parameters:
      - { $ref: "#/components/parameters/repo" }
      - { name: line, in: path, required: true, schema: { type: string } }
      - { $ref: "#/components/parameters/ref" }
    get:
      operationId: readWanted
      summary: The same as `readWantedToSalvage` (admin)
      responses:
        "200":
          description: Send all that `wants` reach, less what `haves` do. `extras` are more wants, which may be left out.
          content:
            application/json:
              schema:
                type: object
                properties:
                  wants: { type: array, items: { type: string } }
                  extras: { type: array, items: { type: string } }
                  haves: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: mendLine
      summary: The same as `salvageRef` (admin)
      requestBody: { content: { application/octet-stream: { schema: { type: string } } } }
      responses:
        "200":
          description: As for `salvageRef`.
          content: { application/json: { schema: { type: object, properties: { more: { type: boolean } } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/salvage/{line}/refs/{ref}:
    parameters:
      - { $ref: "#/components/parameters/repo" }
      - { name: line, in: path, required: true, schema: { type: string } }
      - { $ref: "#/components/parameters/ref" }
    get:
      operationId: readWantedToSalvage
      summary: Learn what to send to salvage a ref that rests on lost packs (admin)
      responses:
        "200":
          description: As for `readWanted`.
          content:
            application/json:
              schema:
                type: object
                properties:
                  wants: { type: array, items: { type: string } }
                  extras: { type: array, items: { type: string } }
                  haves: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: salvageRef
      summary: Give that ref a new line for the tip that it has, from what has survived and from a Git pack (admin)
      requestBody: { content: { application/octet-stream: { schema: { type: string } } } }
      responses:
        "200":
          description: The ref has left the line, or had no need to. `more` is false.
          content: { application/json: { schema: { type: object, properties: { more: { type: boolean } } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/repos/{repo}/lfs/{oid}:
    parameters:
      - { $ref: "#/components/parameters/repo" }
      - { name: oid, in: path, required: true, schema: { type: string } }
    delete:
      operationId: deleteLFSFile
      summary: Delete a file in Git LFS, by its SHA-256 (admin)
      responses:
        "200":
          description: The file has been deleted.
          content:
            application/json:
              schema: { type: object }
        default: { $ref: "#/components/responses/Error" }

  /api/v1/repos/{repo}/lost/log:
    parameters: [{ $ref: "#/components/parameters/repo" }]
    delete:
      operationId: giveUpLog
      summary: Give up the lost packs of the ref log, but for any that a silent node may still have (admin)
      responses:
        "200":
          description: For each pack that was given up, a time up to which it held entries; and why any others were not.
          content:
            application/json:
              schema:
                type: object
                properties:
                  up_to: { type: array, items: { type: string, format: date-time } }
                  refusal: { type: string }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: giveUpLogPacks
      summary: The same, but only for the packs that are named, as `coppice mend` does once it has sought them in a backup (admin)
      requestBody:
        content: { application/json: { schema: { type: object, properties: { packs: { type: array, items: { type: string } } } } } }
      responses:
        "200":
          description: As for `giveUpLog`.
          content:
            application/json:
              schema:
                type: object
                properties:
                  up_to: { type: array, items: { type: string, format: date-time } }
                  refusal: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /api/v1/tokens:
    get:
      operationId: listTokens
      summary: List tokens, oldest first (admin)
      parameters: [{ $ref: "#/components/parameters/credentialsLimit" }, { $ref: "#/components/parameters/credentialsAfter" }]
      responses:
        "200": { $ref: "#/components/responses/Credentials" }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: createToken
      summary: Create a token, whose secret is in this answer alone
      description: >-
        An administrator's token is stored. Any other caller mints one, which is not stored or listed, allows no more than
        its parent, and dies with it. It inherits the parent's refs if none are given, and with no ttl lasts a day at most.
      requestBody: { $ref: "#/components/requestBodies/NewCredential" }
      responses:
        "200": { $ref: "#/components/responses/Credential" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/tokens/{id}:
    patch:
      operationId: shareToken
      summary: Say whether a fleet shares a token (admin)
      parameters: [{ $ref: "#/components/parameters/id" }]
      requestBody: { $ref: "#/components/requestBodies/Sharing" }
      responses:
        "200": { $ref: "#/components/responses/Credential" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: revokeToken
      summary: Revoke a token, and all that it minted (admin; or for a minted token, itself or an ancestor)
      parameters: [{ $ref: "#/components/parameters/id" }]
      responses:
        "200": { $ref: "#/components/responses/Credential" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/keys:
    get:
      operationId: listKeys
      summary: List SSH keys, oldest first (admin)
      parameters: [{ $ref: "#/components/parameters/credentialsLimit" }, { $ref: "#/components/parameters/credentialsAfter" }]
      responses:
        "200": { $ref: "#/components/responses/Credentials" }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: createKey
      summary: Let in the holder of public_key, over SSH (admin)
      requestBody: { $ref: "#/components/requestBodies/NewCredential" }
      responses:
        "200": { $ref: "#/components/responses/Credential" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/keys/{id}:
    patch:
      operationId: shareKey
      summary: Say whether a fleet shares a key (admin)
      parameters: [{ $ref: "#/components/parameters/id" }]
      requestBody: { $ref: "#/components/requestBodies/Sharing" }
      responses:
        "200": { $ref: "#/components/responses/Credential" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: revokeKey
      summary: Revoke a key (admin)
      parameters: [{ $ref: "#/components/parameters/id" }]
      responses:
        "200": { $ref: "#/components/responses/Credential" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/trusts:
    get:
      operationId: listTrusts
      summary: List trusted issuers, oldest first (admin)
      parameters: [{ $ref: "#/components/parameters/credentialsLimit" }, { $ref: "#/components/parameters/credentialsAfter" }]
      responses:
        "200": { $ref: "#/components/responses/Credentials" }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: createTrust
      summary: Accept the OpenID Connect tokens that trust describes (admin)
      requestBody: { $ref: "#/components/requestBodies/NewCredential" }
      responses:
        "200": { $ref: "#/components/responses/Credential" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/trusts/{id}:
    patch:
      operationId: shareTrust
      summary: Say whether a fleet shares a trust (admin)
      parameters: [{ $ref: "#/components/parameters/id" }]
      requestBody: { $ref: "#/components/requestBodies/Sharing" }
      responses:
        "200": { $ref: "#/components/responses/Credential" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: revokeTrust
      summary: Revoke a trust (admin)
      parameters: [{ $ref: "#/components/parameters/id" }]
      responses:
        "200": { $ref: "#/components/responses/Credential" }
        default: { $ref: "#/components/responses/Error" }

  /api/v1/status:
    get:
      operationId: status
      summary: Ask every node and group how it is (admin). It needs no quorum.
      responses:
        "200": { $ref: "#/components/responses/Status" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/quotas:
    get:
      operationId: listQuotas
      summary: List the quotas, in the order that they are tried (admin)
      responses:
        "200":
          description: The quotas
          content:
            application/json:
              schema: { type: object, required: [quotas], properties: { quotas: { type: array, items: { $ref: "#/components/schemas/Quota" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/quotas/{credentials}:
    parameters:
      - { name: credentials, in: path, required: true, example: agent-*, description: A pattern for names, schema: { type: string } }
    put:
      operationId: setQuota
      summary: Limit each credential whose name matches (admin)
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Quota" } } }
      responses:
        "200": { description: The quota, content: { application/json: { schema: { $ref: "#/components/schemas/Quota" } } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: removeQuota
      summary: Remove a quota (admin)
      responses:
        "200": { description: The quota, content: { application/json: { schema: { $ref: "#/components/schemas/Quota" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/names:
    get:
      operationId: listNamers
      summary: List the 100 credentials whose names take the most room (admin). It reads every shard.
      responses:
        "200":
          description: The credentials, heaviest first
          content:
            application/json:
              schema: { type: object, required: [credentials], properties: { credentials: { type: array, items: { $ref: "#/components/schemas/Namer" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/names/{id}:
    delete:
      operationId: forgetNames
      summary: Drop the names that a revoked credential has left (admin). If it has not been revoked, the answer is 409.
      parameters: [{ name: id, in: path, required: true, schema: { type: string } }]
      responses:
        "200": { description: What was dropped, content: { application/json: { schema: { $ref: "#/components/schemas/Namer" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/settings:
    get:
      operationId: listSettings
      summary: List the settings of the whole cluster (admin)
      responses:
        "200": { description: The settings, content: { application/json: { schema: { $ref: "#/components/schemas/Settings" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/settings/{name}:
    parameters:
      - { name: name, in: path, required: true, example: grace, schema: { type: string } }
    put:
      operationId: changeSetting
      summary: Change a setting on every node (admin)
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, required: [value], properties: { value: { type: string } } } } }
      responses:
        "200": { description: The setting, content: { application/json: { schema: { $ref: "#/components/schemas/Setting" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/activity:
    get:
      operationId: activity
      summary: What the gateways have done since the last call, if that was in the last ten seconds (admin)
      responses:
        "200": { description: Rates and waits, content: { application/json: { schema: { $ref: "#/components/schemas/Activity" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/nodes/{node}:
    parameters:
      - { name: node, in: path, required: true, schema: { type: string } }
    delete:
      operationId: removeNode
      summary: Begin to drain a node (admin). It is forgotten once nothing needs it. With no spare node, the answer is 409.
      responses:
        "200": { $ref: "#/components/responses/Leaving" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/upgrade/finish:
    post:
      operationId: finishUpgrade
      summary: Commit the cluster to the last format that its nodes read (admin)
      description: Repeat it until the answer has no target. It answers 409 while a node is down or runs an older release.
      responses:
        "200":
          description: The cluster's format, and the one that it is moving to
          content: { application/json: { schema: { type: object, properties: { format: { type: integer }, target: { type: integer } } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/nodes/{node}/admit:
    parameters:
      - { name: node, in: path, required: true, schema: { type: string } }
    post:
      operationId: admitNode
      summary: Let a node that was removed join again, as a new one (admin)
      responses:
        "200":
          description: The node may be started
          content: { application/json: { schema: { type: object, properties: { node: { type: string } } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/nodes/{node}/keep:
    parameters:
      - { name: node, in: path, required: true, schema: { type: string } }
    post:
      operationId: keepNode
      summary: Call off the removal of a node (admin)
      responses:
        "200": { $ref: "#/components/responses/Leaving" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/nodes/{node}/can-stop:
    parameters:
      - { name: node, in: path, required: true, schema: { type: string } }
    get:
      operationId: canStopNode
      summary: Check whether a node may be stopped now (admin). If not, the answer is 409, with the reasons.
      responses:
        "200": { description: It may, content: { application/json: { schema: { type: object, properties: { node: { type: string } } } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: reserveNode
      summary: The same check (admin). If it passes, no other node's does until this one has started again, or the time is up.
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, required: [for], properties: { for: { $ref: "#/components/schemas/Duration" } } } } }
      responses:
        "200": { description: It may, content: { application/json: { schema: { type: object, properties: { node: { type: string } } } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/groups/{group}/resume:
    parameters:
      - { name: group, in: path, required: true, description: catalog or shard-N, schema: { type: string } }
    post:
      operationId: resumeGroup
      summary: Have a stuck group go on without a missing minority (admin). It does nothing to a group that is not stuck.
      responses:
        "200":
          description: The group, and the nodes that it had been waiting for
          content:
            application/json:
              schema:
                type: object
                properties: { group: { type: string }, without: { type: array, items: { type: string } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/groups/{group}/recover:
    parameters:
      - { name: group, in: path, required: true, description: catalog or shard-N, schema: { type: string } }
    post:
      operationId: recoverGroup
      summary: Restart a stuck group (admin). Changes that only its unreachable members hold are lost.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                key:
                  type: string
                  description: Needed while the catalog group is down. `coppice recover` derives it from the cluster's secret.
                keep:
                  type: string
                  description: A node that has the history to go on with, if earlier recoveries have left two.
                catalog_of: { type: string, deprecated: true, description: The same as keep }
      responses:
        "200": { $ref: "#/components/responses/Recovered" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/groups/{group}/give-up-slots:
    parameters:
      - { name: group, in: path, required: true, description: shard-N, schema: { type: string } }
    post:
      operationId: giveUpSlots
      summary: Let a recovered shard serve without the slots that no shard has (admin). Their refs are lost.
      responses:
        "200": { $ref: "#/components/responses/Recovered" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/bucket/adopt:
    post:
      operationId: adoptBucket
      summary: Use the bucket as it is (admin). Packs there that the cluster does not know will be deleted.
      responses:
        "200": { description: The bucket is in use again, content: { application/json: { schema: { type: object } } } }
        default: { $ref: "#/components/responses/Error" }

  /metrics:
    get:
      operationId: metrics
      summary: This node's metrics, for Prometheus
      responses:
        "200": { description: The metrics, content: { text/plain: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }
  /debug/pprof/{profile}:
    get:
      operationId: profile
      summary: A profile of this node, such as profile (CPU), heap, goroutine or trace (admin)
      parameters: [{ name: profile, in: path, required: true, schema: { type: string } }]
      responses:
        "200": { description: The profile, content: { application/octet-stream: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }

components:
  securitySchemes:
    token: { type: http, scheme: bearer }

  parameters:
    credentialsLimit:
      { name: limit, in: query, description: "Without it, all are listed", schema: { type: integer, minimum: 1, maximum: 1000 } }
    credentialsAfter: { name: after, in: query, description: The next of the page before, schema: { type: string } }
    repo: { name: repo, in: path, required: true, description: NAME or OWNER/NAME, schema: { type: string } }
    ref:
      { name: ref, in: path, required: true, description: The name after refs/, example: heads/main, schema: { type: string } }
    id: { name: id, in: path, required: true, description: An id or a unique name, schema: { type: string } }
    branch: { name: branch, in: query, description: Trunk by default, example: main, schema: { type: string } }
    prefix: { name: prefix, in: query, example: refs/heads/agents/, schema: { type: string } }
    limit: { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }

  requestBodies:
    Sharing:
      required: true
      content: { application/json: { schema: { $ref: "#/components/schemas/Sharing" } } }
    NewCredential:
      required: true
      content: { application/json: { schema: { $ref: "#/components/schemas/NewCredential" } } }
    Policy:
      required: true
      content: { application/json: { schema: { $ref: "#/components/schemas/Policy" } } }
    Repo:
      required: true
      content: { application/json: { schema: { $ref: "#/components/schemas/Repo" } } }
    Restore:
      required: true
      content: { application/json: { schema: { $ref: "#/components/schemas/Restore" } } }
    Swap:
      required: true
      content: { application/json: { schema: { $ref: "#/components/schemas/Swap" } } }

  responses:
    Change:
      description: The change
      content: { application/json: { schema: { $ref: "#/components/schemas/Change" } } }
    Status:
      description: The cluster
      content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } }
    Leaving:
      description: Whether the node is leaving
      content: { application/json: { schema: { type: object, properties: { node: { type: string }, leaving: { type: boolean } } } } }
    Recovered:
      description: The group, and the node whose copy it now runs from, or the number of slots that it has given up
      content:
        application/json:
          schema:
            type: object
            properties: { group: { type: string }, survivor: { type: string }, slots_given_up: { type: integer } }
    Credential:
      description: The credential
      content: { application/json: { schema: { $ref: "#/components/schemas/Credential" } } }
    Credentials:
      description: The credentials
      content: { application/json: { schema: { $ref: "#/components/schemas/Credentials" } } }
    Error:
      description: Why the call was refused or failed
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    Explanation:
      description: The record and the plan
      content: { application/json: { schema: { $ref: "#/components/schemas/Explanation" } } }
    Log:
      description: The updates
      content: { application/json: { schema: { $ref: "#/components/schemas/Log" } } }
    Policy:
      description: The policy as it now is
      content: { application/json: { schema: { $ref: "#/components/schemas/Policy" } } }
    Ref:
      description: The ref
      content: { application/json: { schema: { $ref: "#/components/schemas/Ref" } } }
    Refs:
      description: A page of refs
      content: { application/json: { schema: { $ref: "#/components/schemas/Refs" } } }
    HiddenRepo:
      description: The repository, which is no longer served
      content: { application/json: { schema: { $ref: "#/components/schemas/HiddenRepo" } } }
    Repo:
      description: The repository
      content: { application/json: { schema: { $ref: "#/components/schemas/Repo" } } }
    Repos:
      description: The repositories
      content: { application/json: { schema: { $ref: "#/components/schemas/Repos" } } }
    Update:
      description: The update that was made. Its ids are equal if this call moved nothing, because the ref was already as asked.
      content: { application/json: { schema: { $ref: "#/components/schemas/Update" } } }

  schemas:
    Sharing:
      type: object
      required: [shared]
      properties:
        shared: { type: boolean, description: It takes the place of any user names that an upgrade has declared. }
    Line:
      type: object
      properties:
        id: { type: string }
        shared: { type: boolean }
        bases:
          type: array
          items: { type: object, properties: { ref: { type: string }, position: { type: integer } } }
        packs:
          type: array
          items:
            type: object
            properties:
              name: { type: string }
              first: { type: integer }
              last: { type: integer }
              bytes: { type: integer }
              level: { type: integer, description: 0 below 64 KiB and one more for each factor of four }
              nodes: { type: array, items: { type: integer }, description: Absent if it is in the bucket }
    Activity:
      type: object
      description: Rates are per second, and waits are in milliseconds.
      properties:
        gateways: { type: integer }
        silent: { type: integer, description: Gateways and workers that did not answer }
        pushes: { type: number }
        refused: { type: number }
        fetches: { type: number }
        push_p50: { type: number }
        push_p99: { type: number }
        landings: { type: number }
        queued: { type: number, description: Changes in merge queues }
        hot_refs:
          type: array
          items:
            type: object
            properties:
              repo: { type: string }
              ref: { type: string }
              attempts: { type: number }
              moves: { type: number }
        slowest: { type: array, items: { $ref: "#/components/schemas/ActiveCredential" } }
        heaviest: { type: array, items: { $ref: "#/components/schemas/ActiveCredential" } }
    ActiveCredential:
      type: object
      properties:
        id: { type: string }
        name: { type: string }
        requests: { type: number }
        work_bytes: { type: number, description: What its requests have moved or worked on }
        longest: { type: number, description: The wait of its slowest request }
        request: { type: string, description: That request's id in the log }
    Check:
      type: object
      properties:
        done: { type: boolean }
        ok: { type: boolean }
        refs: { type: integer }
        objects: { type: integer }
        packs: { type: integer }
        lfs_files: { type: integer }
        bytes: { type: integer }
        short_packs: { type: integer, description: "Readable, but with fewer sound copies than they should have" }
        lost_packs: { type: integer, description: "With no sound copy, and to be mended from a backup or a clone" }
        lost_former_packs: { type: integer, description: "Lost too, but of history that a ref has left" }
        failures: { $ref: "#/components/schemas/Findings" }
        warnings: { $ref: "#/components/schemas/Findings" }
    Findings:
      type: array
      items: { type: object, properties: { ref: { type: string }, message: { type: string } } }
    Health: { type: string, enum: [healthy, repairing, degraded, down, stuck] }
    Status:
      type: object
      properties:
        health: { $ref: "#/components/schemas/Health" }
        replicas: { type: integer }
        epoch: { type: integer }
        format: { type: integer, description: The format of what the cluster stores }
        repair:
          type: object
          description: Set until every pack has been shown to have enough copies
          properties:
            slots_done: { type: integer }
            slots: { type: integer }
            packs: { type: integer }
            short_packs: { type: integer }
        lost_packs: { type: integer }
        forfeits:
          type: array
          description: Whose force-pushes and deletions can no longer be undone, for want of room
          items:
            type: object
            properties:
              credentials: { type: string }
              up_to: { type: string, format: date-time }
        unconfirmed: { type: boolean, description: "No majority could confirm the token, so addresses, versions, sizes and the bucket are left out" }
        bucket:
          type: object
          properties:
            address: { type: string }
            problems:
              type: object
              description: Why each of these nodes will not write to the bucket, or delete from it
              additionalProperties: { type: string }
        advice: { type: array, items: { type: string } }
        nodes:
          type: array
          items:
            type: object
            properties:
              id: { type: integer }
              name: { type: string }
              zone: { type: string }
              roles: { type: string }
              addr: { type: string }
              url: { type: string }
              state: { type: string, enum: [ready, rebuilding, starting, stopping, cut off, unreachable, dead] }
              problem: { type: string }
              leaving: { type: boolean }
              version: { type: string }
              disk:
                type: object
                properties:
                  packs: { type: integer }
                  pack_bytes: { type: integer }
                  disk_bytes: { type: integer }
                  free_bytes: { type: integer }
                  deleted_bytes: { type: integer, description: Of small packs whose space is not free yet }
                  temporary_bytes: { type: integer, description: "Of uploads, scratch files and caches" }
                  full: { type: boolean }
        groups:
          type: array
          items:
            type: object
            properties:
              name: { type: string }
              health: { $ref: "#/components/schemas/Health" }
              leader: { type: string }
              slots: { type: integer }
              resumes_without: { type: array, items: { type: string }, description: The nodes without which a stuck group can be resumed }
              last_write: { type: string, format: date-time, description: When the members of such a group last wrote their logs }
              rivals: { type: array, items: { type: array, items: { type: string } }, description: The nodes of each of two histories }
              majority_has_data: { type: boolean, description: "If so, a recovery loses nothing unless a disk was rolled back" }
              bytes: { type: integer }
              members:
                type: array
                items:
                  type: object
                  properties:
                    node: { type: string }
                    state: { type: string, enum: [inspecting, waiting, entering, catching up, serving, unreachable] }
                    voter: { type: boolean }
                    has_data: { type: boolean }
                    problem: { type: string }
    ID: { type: string, pattern: "^[0-9a-f]{40}([0-9a-f]{24})?$", description: "An object id, of 64 digits if the repository has SHA-256. All zeros name nothing." }
    Time: { type: string, format: date-time }
    Duration: { type: string, example: 7d, description: "Such as 90s, 1h30m or 7d" }
    Patterns:
      type: array
      description: In each, * stands for any run of characters, slashes included.
      items: { type: string, example: refs/heads/agents/* }
    Access: { type: string, enum: [read, write, admin] }
    Error:
      type: object
      required: [status, error, request_id]
      properties:
        status: { type: integer }
        error: { type: string, description: What went wrong and what to do next }
        request_id: { type: string, description: Finds the request in the node's log }

    Repo:
      type: object
      required: [name]
      properties:
        name: { type: string }
        trunk: { type: string, description: "If none is given it is refs/heads/main, unless the first push is of another branch" }
        object_format: { type: string, enum: [sha1, sha256], description: "If none is given when it is created, its first push chooses" }
        unlist: { type: array, items: { type: string }, writeOnly: true, description: "Only when it is created: prefixes to unlist, such as refs/heads/agents/" }
    HiddenRepo:
      type: object
      required: [name, phase, since]
      properties:
        name: { type: string }
        phase: { type: string, enum: [restoring, deleted, purging] }
        since: { type: string, format: date-time }
        until: { type: string, format: date-time, description: How long a deletion can be undone }
    Repos:
      type: object
      required: [repos]
      properties:
        repos: { type: array, items: { $ref: "#/components/schemas/Repo" } }
        unconfirmed: { type: boolean, description: "Only with stale=true: the catalog group did not answer, so the list may be out of date" }
    Policy:
      type: object
      required: [listing]
      properties:
        version: { type: string, description: Send it back to replace only the policy that you read }
        rules:
          type: array
          description: The first whose pattern matches a ref governs it.
          items: { $ref: "#/components/schemas/Rule" }
        listing: { $ref: "#/components/schemas/Listing" }
        log_retention: { $ref: "#/components/schemas/Duration" }
    Listing:
      type: object
      description: A fetch is shown every ref but those under unlisted prefixes. The longest prefix of a name decides.
      required: [limit]
      properties:
        limit:
          type: integer
          description: Past this many listed refs, administrators and pushers are advised to unlist some
        always:
          type: array
          description: Prefixes that are listed even within an unlisted one
          items: { type: string, example: refs/tags/v }
        unlisted: { type: array, items: { $ref: "#/components/schemas/Unlisted" } }
    Unlisted:
      type: object
      required: [prefix]
      properties:
        prefix: { type: string, example: refs/heads/agents/ }
        reason: { type: string, description: The crowd for which an earlier release unlisted it by itself. Absent if an administrator did. }
        except: { type: array, description: Refs that stay listed, items: { type: string } }
    Rule:
      type: object
      required: [refs]
      properties:
        refs: { type: string }
        no_force: { type: boolean }
        no_delete: { type: boolean }
        queue_only: { type: boolean }
        pushers: { $ref: "#/components/schemas/Patterns" }
        ttl: { $ref: "#/components/schemas/Duration" }
        check_timeout: { $ref: "#/components/schemas/Duration" }
        checks:
          type: array
          items:
            type: object
            required: [name]
            properties:
              name: { type: string, description: The context of a commit status }
              reporters: { $ref: "#/components/schemas/Patterns" }
              approval: { type: boolean, description: It is asked of each pushed commit }
              self_approval:
                type: boolean
                description: Its pusher may approve a change. If this is left out, an approval stays as it was, and a new one gets false.
    Change:
      type: object
      required: [commit, branch, subject, pusher, queued, state, checks]
      properties:
        commit: { type: string, description: What was pushed }
        ref: { type: string, description: Where that can be fetched while the change waits }
        commits: { type: array, items: { type: string }, description: "All that a waiting change would bring, parents first" }
        branch: { type: string }
        subject: { type: string }
        pusher: { type: string }
        queued: { type: string, format: date-time }
        state: { type: string, enum: [waiting, landed, dropped, unknown] }
        candidate:
          type: object
          description: The latest commit that was made to test the change
          properties:
            ref: { type: string }
            commit: { type: string }
            base: { type: string }
            changes: { type: integer }
            batch: { type: boolean, description: Each of its changes has passed alone }
            made: { type: string, format: date-time }
        checks:
          type: array
          description: What a waiting change needs. Its other commits' approvals are listed once its tip has its own.
          items:
            type: object
            properties:
              name: { type: string }
              state: { type: string, enum: [pending, success, failure, error] }
              commit: { type: string }
              url: { type: string }
              by: { type: string, description: "The reporter's credential, and after a colon any subject" }
              approval: { type: boolean }
        name: { type: string, description: What was given as -o change=NAME }
        may_approve: { type: boolean, description: "The caller could give an approval that the branch requires. A list does not say." }
        held: { type: string, description: Why a waiting change cannot land until it is pushed again }
        ended: { type: string, format: date-time }
        landed_as: { type: string }
        reason: { type: string, enum: [failed, failed_together, rejected, timed_out, withdrawn, replaced, conflict, refused] }
        replaced_by: { type: string, description: The pushed commit of the change that has replaced it }
        message: { type: string }

    Ref:
      type: object
      required: [ref, id]
      properties:
        ref: { type: string }
        id: { $ref: "#/components/schemas/ID" }
        peeled: { $ref: "#/components/schemas/ID" }
        pusher: { type: string }
        time: { $ref: "#/components/schemas/Time" }
        creator: { type: string }
    Agreement:
      type: object
      required: [ref, id]
      properties:
        ref: { type: string }
        id: { $ref: "#/components/schemas/ID" }
        in_doubt: { type: boolean }
        time: { type: string, format: date-time, description: When it was last written }
    Agreements:
      type: object
      required: [agreements, recovered]
      properties:
        agreements: { type: array, items: { $ref: "#/components/schemas/Agreement" } }
        next: { type: string }
        recovered: { type: integer, description: The epoch of the cluster's last recovery }
        format: { type: integer, description: The cluster's format }
        predates_format_4: { type: boolean, description: Files in Git LFS may have been deleted or left out with no note }
    AgreementSwap:
      type: object
      required: [new, recovered]
      properties:
        old: { $ref: "#/components/schemas/ID" }
        new: { $ref: "#/components/schemas/ID" }
        recovered: { type: integer, description: As it was listed }
        sending: { type: boolean, description: Puts the agreement in doubt }
    Refs:
      type: object
      required: [refs]
      properties:
        refs: { type: array, items: { $ref: "#/components/schemas/Ref" } }
        next: { type: string, description: Set if there are more }
    Settings:
      type: object
      required: [settings]
      properties:
        settings: { type: array, items: { $ref: "#/components/schemas/Setting" } }
    ContentRule:
      type: object
      description: It has exactly one of max_file_bytes, secrets, deny_paths, message, signed_by and ask.
      required: [name]
      properties:
        id: { type: string, description: The server makes a new one for each version of the rule. }
        name: { type: string }
        kind: { $ref: "#/components/schemas/RuleKind" }
        refs: { type: array, items: { type: string }, description: Patterns for the only refs that it binds. By default it binds all. }
        except: { type: array, items: { type: string }, description: Patterns for the names of the credentials that it exempts. }
        log_only: { type: boolean }
        max_file_bytes: { type: integer, format: int64 }
        secrets: { type: boolean }
        deny_paths: { type: array, items: { type: string } }
        message: { type: string, description: A regular expression that each commit's message must match. }
        signed_by: { type: string, description: "SSH public keys, one to a line, and armored OpenPGP public keys." }
        ask:
          type: object
          required: [url]
          properties:
            url: { type: string, description: Only its scheme and host are shown. }
            secret: { type: string, description: It is never shown. }
    RuleKind: { type: string, enum: [size, secrets, paths, messages, signatures, service], description: The server sets it. }
    Violation:
      type: object
      required: [rule, kind, message, time, ref, credential]
      properties:
        rule: { type: string }
        kind: { $ref: "#/components/schemas/RuleKind" }
        log_only: { type: boolean, description: The update was not refused. }
        undecided: { type: boolean, description: The operator's service gave no verdict. }
        commit: { type: string }
        path: { type: string }
        message: { type: string }
        time: { type: string, format: date-time }
        ref: { type: string, description: It is empty for a file in Git LFS. }
        credential: { type: string }
        user: { type: string }
    Webhook:
      type: object
      required: [url]
      properties:
        id: { type: string }
        url: { type: string }
        secret: { type: string, description: It is never shown. }
        events: { type: array, items: { type: string, enum: [push, merge_group, queue] } }
        prefixes: { type: array, items: { type: string } }
        origin: { type: string, description: Where the receiver reaches this cluster. }
        "off": { type: boolean, description: Set by a restore. }
        delivered: { type: integer, description: This and what follows are only in a list. }
        dropped: { type: integer }
        waiting: { type: integer }
        oldest: { type: string, format: date-time }
        failures:
          type: array
          items:
            type: object
            properties:
              time: { type: string, format: date-time }
              delivery: { type: string }
              event: { type: string }
              ref: { type: string }
              error: { type: string }
              dropped: { type: boolean }
    Namer:
      type: object
      required: [id, bytes]
      properties:
        id: { type: string }
        name: { type: string, description: Absent once the credential is gone }
        bytes: { type: integer, format: int64 }
    Quota:
      type: object
      description: A limit that is left out, or zero, is off.
      properties:
        credentials: { type: string }
        pushes_per_second: { type: number }
        bytes_per_day: { type: integer }
        refs_per_day: { type: integer }
    Setting:
      type: object
      required: [name, value, help]
      properties:
        name: { type: string }
        value: { type: string }
        help: { type: string }
    Swap:
      type: object
      required: [new]
      description: Leave out old to create the ref.
      properties:
        old: { $ref: "#/components/schemas/ID" }
        new: { $ref: "#/components/schemas/ID" }
    Update:
      type: object
      required: [ref, old, new]
      properties:
        ref: { type: string }
        old: { $ref: "#/components/schemas/ID" }
        new: { $ref: "#/components/schemas/ID" }
    NewCommit:
      type: object
      required: [ref, message, files]
      properties:
        ref: { type: string, description: "A full name, such as refs/heads/x or refs/for/main" }
        parent: { $ref: "#/components/schemas/ID" }
        message: { type: string }
        author:
          type: object
          description: The committer too. The name defaults to the caller's, and the date to the present.
          properties: { name: { type: string }, email: { type: string }, date: { type: string, format: date-time } }
        options: { type: array, items: { type: string }, description: Those of git push -o }
        files:
          type: array
          maxItems: 10000
          items:
            type: object
            required: [path]
            description: It has one of text, base64, submodule and delete, or else only a mode.
            properties:
              path: { type: string }
              text: { type: string }
              base64: { type: string }
              submodule: { $ref: "#/components/schemas/ID" }
              delete: { type: boolean }
              mode: { type: string, enum: ["100644", "100755", "120000"] }
    Committed:
      type: object
      required: [commit, ref, old, new]
      properties:
        commit: { $ref: "#/components/schemas/ID" }
        ref: { type: string }
        old: { $ref: "#/components/schemas/ID" }
        new: { $ref: "#/components/schemas/ID" }
    Restore:
      type: object
      required: [ref]
      description: |
        Without to, the ref goes back to where it was before its last force-push or deletion. If that has been
        restored already, nothing is changed. To undo a restore, give as to the old id that it answered with.
      properties:
        ref: { type: string }
        to: { $ref: "#/components/schemas/ID" }
    Explanation:
      type: object
      required: [ref, tip, version, pusher, time, lines, common, objects, bytes]
      properties:
        ref: { type: string }
        tip: { $ref: "#/components/schemas/ID" }
        version: { type: integer }
        pusher: { type: string }
        time: { $ref: "#/components/schemas/Time" }
        lines: { type: array, description: "The ref's own line, then its bases", items: { $ref: "#/components/schemas/ExplainedLine" } }
        common: { type: array, description: The haves that were of use, items: { $ref: "#/components/schemas/ID" } }
        objects: { type: integer }
        bytes: { type: integer }
    ExplainedLine:
      type: object
      required: [ref, id, rank, needed, covered, packs]
      properties:
        ref: { type: string }
        id: { type: string }
        rank: { type: integer, description: Zero for a private line }
        needed: { type: integer }
        covered: { type: integer }
        packs: { type: array, items: { $ref: "#/components/schemas/ExplainedPack" } }
    ExplainedPack:
      type: object
      required: [name, size, nodes, first, last, bytes, entries]
      properties:
        name: { type: string }
        size: { type: integer }
        nodes: { type: array, description: Empty for a pack in the bucket, items: { type: integer } }
        first: { type: integer }
        last: { type: integer }
        bytes: { type: integer, description: How many the fetch reads }
        entries: { type: integer }
    Log:
      type: object
      required: [entries]
      properties:
        entries: { type: array, items: { $ref: "#/components/schemas/LogEntry" } }
        lost_before: { type: string, format: date-time, description: "A part of the log was given up, so the page may lack updates from before this time" }
    LogEntry:
      type: object
      required: [time, old, new, pusher]
      properties:
        time: { $ref: "#/components/schemas/Time" }
        old: { $ref: "#/components/schemas/ID" }
        new: { $ref: "#/components/schemas/ID" }
        forced: { type: boolean }
        pusher: { type: string, description: "A credential's name, a colon, and the user name given with it" }

    NewCredential:
      type: object
      required: [access]
      properties:
        name: { type: string, description: What rules and logs call it }
        access: { $ref: "#/components/schemas/Access" }
        repo: { type: string, description: This or repos is needed unless access is admin }
        repos: { type: array, items: { type: string } }
        refs: { $ref: "#/components/schemas/Patterns" }
        shared: { type: boolean, description: "Many clients will use it under one user name, and are listed only that name's latest refs" }
        ttl: { $ref: "#/components/schemas/Duration" }
        public_key: { type: string, description: "For a key: its line of authorized_keys" }
        trust: { $ref: "#/components/schemas/Trust" }
    Credential:
      type: object
      description: The revocation of a minted token gives only id and expires. Every other answer has access.
      required: [id]
      properties:
        id: { type: string }
        name: { type: string }
        access: { $ref: "#/components/schemas/Access" }
        repo: { type: string, description: The first of repos }
        repos: { type: array, items: { type: string } }
        root: { type: string, description: "For a minted token: the name of the stored credential that it counts as" }
        subject: { type: string, description: "The holder, as a trusted issuer names them" }
        refs: { $ref: "#/components/schemas/Patterns" }
        shared: { type: boolean }
        shared_users: { type: integer, description: How many user names an upgrade has declared it to be shared for }
        created: { $ref: "#/components/schemas/Time" }
        expires: { $ref: "#/components/schemas/Time" }
        public_key: { type: string }
        trust: { $ref: "#/components/schemas/Trust" }
        token: { type: string, description: The secret of a token that has just been created }
    Credentials:
      type: object
      required: [credentials]
      properties:
        credentials: { type: array, items: { $ref: "#/components/schemas/Credential" } }
        next: { type: string, description: Set if there are more }
    Trust:
      type: object
      required: [issuer, audience, claims]
      properties:
        issuer: { type: string }
        audience: { type: string }
        claims:
          type: object
          description: For each claim that a token must have, a pattern, or several of which one must match
          additionalProperties: { oneOf: [{ type: string }, { type: array, items: { type: string } }] }
        keys: { type: object, description: The JSON Web Key Set of an issuer that nodes cannot call }
