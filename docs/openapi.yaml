openapi: 3.1.0
info:
  title: Wavelength API
  version: "1"
  description: >-
    Any controller accepts any request, and any relay those of viewers. api.md explains the behavior,
    and the media response that a relay can give to a request with `with_media`.

paths:
  /v1/streams:
    post:
      summary: Admit, queue or refuse a stream
      security: [{}, {viewerToken: []}]
      parameters:
        - {name: awaits_burst, in: query, schema: {enum: [0, 1]}}
        - {name: with_media, in: query, schema: {enum: [0, 1]}}
        - {name: Idempotency-Key, in: header, schema: {type: string}}
        - {name: sequence, in: query, schema: {type: integer}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [title]
              additionalProperties: false
              properties:
                title: {type: string}
                buffer_bytes: {type: integer, minimum: 1}
                region: {type: string}
                position_s: {type: number, minimum: 0}
                max_rate_bps: {type: integer, minimum: 1}
                max_wait_s: {type: number, minimum: 0}
                viewer: {type: [string, integer], maxLength: 256}
                stock_player: {type: boolean}
                format: {enum: [ts, hls, dash], default: ts}
                window_s: {type: number, minimum: 8, default: 28}
                replaces_stream: {type: string}
                sequence: {type: integer, minimum: 0}
      responses:
        "201": {$ref: "#/components/responses/Stream"}
        "202": {$ref: "#/components/responses/Stream"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/streams/{id}:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      summary: A stream's state, reservation and changes; waits while it is queued
      parameters:
        - {name: changes, in: query, schema: {enum: [0, 1], default: 1}}
        - {name: max_wait_s, in: query, schema: {type: number, minimum: 0}}
      responses:
        "200": {$ref: "#/components/responses/Stream"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      summary: Pause, resume or seek
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              oneOf: [{required: [paused]}, {required: [position_s]}]
              additionalProperties: false
              properties:
                paused: {type: boolean}
                position_s: {type: number, minimum: 0}
                sequence: {type: integer, minimum: 0}
                offset_bytes: {type: integer, minimum: 0}
                playout_us: {type: integer}
                rendition: {type: integer, minimum: 0}
                playing: {type: boolean}
      responses:
        "200": {$ref: "#/components/responses/Stream"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      summary: Release the stream
      requestBody: {$ref: "#/components/requestBodies/PlaybackReport"}
      responses:
        "204": {description: Released}
        default: {$ref: "#/components/responses/Problem"}
  /v1/streams/{id}/heartbeat:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Keep a stream that has no media connection
      requestBody: {$ref: "#/components/requestBodies/PlaybackReport"}
      responses:
        "200": {$ref: "#/components/responses/Stream"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/streams/{id}/takedown:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: End a stream, named by its ID or by the 16 digits in its events
      security: [{operatorToken: []}]
      responses:
        "204": {description: Ended}
        default: {$ref: "#/components/responses/Problem"}
  /v1/streams/{id}/media/{playback}:
    get:
      summary: The stream's media_url
      parameters:
        - $ref: "#/components/parameters/id"
        - {name: playback, in: path, required: true, schema: {type: integer}}
        - {name: Range, in: header, schema: {type: string}}
        - {name: playing, in: query, schema: {enum: [0, 1]}}
        - {name: playout_us, in: query, schema: {type: integer}}
        - {name: rendition, in: query, schema: {type: integer}}
        - {name: failed_relay, in: query, schema: {type: string}}
        - {name: sequence, in: query, schema: {type: integer}}
      responses:
        "302": {description: Location is a signed URL on a relay; Wavelength-Backup-Relay-Url names its backup}
        default: {$ref: "#/components/responses/Problem"}
  /v1/titles:
    get:
      summary: A page of the catalog
      parameters:
        - {name: q, in: query, schema: {type: string, maxLength: 256}}
        - {name: offset, in: query, schema: {type: integer, default: 0}}
        - {name: limit, in: query, schema: {type: integer, default: 50, maximum: 1000}}
      responses:
        "200":
          description: Titles in the order of their IDs; with q, the best matches first
          content:
            application/json:
              schema:
                required: [titles, total_count]
                properties:
                  titles: {type: array, items: {$ref: "#/components/schemas/Title"}}
                  total_count: {type: integer}
                  next_offset: {type: integer}
        default: {$ref: "#/components/responses/Problem"}
  /v1/titles/{id}:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      summary: A title with its renditions and curves
      responses:
        "200":
          description: The title's current version
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Title", required: [renditions]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/titles/{id}/schedule:
    get:
      summary: The optimal schedule for the largest precomputed buffer that fits buffer_bytes
      parameters:
        - $ref: "#/components/parameters/id"
        - {name: rendition, in: query, schema: {type: integer, default: 0}}
        - {name: buffer_bytes, in: query, schema: {type: integer}}
      responses:
        "200":
          description: The bytes sent (points) and decoded (keyframes) over time
          content:
            application/json:
              schema:
                required: [buffer_bytes, rate_bps, points, keyframes]
                properties:
                  buffer_bytes: {type: integer}
                  rate_bps: {type: integer}
                  points: {$ref: "#/components/schemas/Polyline"}
                  keyframes: {$ref: "#/components/schemas/Polyline"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/titles/{id}/subtitles/{language}.vtt:
    get:
      summary: Subtitles
      security: [{}, {viewerToken: []}]
      parameters:
        - $ref: "#/components/parameters/id"
        - {name: language, in: path, required: true, schema: {type: string}}
        - name: version
          in: query
          description: The version that a stream plays, which may have been replaced or removed
          schema: {type: string}
      responses:
        "200": {description: WebVTT, content: {text/vtt: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/titles/{id}/stream.ts:
    get:
      summary: Play in a stock player
      parameters:
        - $ref: "#/components/parameters/id"
        - {name: region, in: query, schema: {type: string}}
        - {name: buffer_bytes, in: query, schema: {type: integer, default: 4194304}}
        - {name: position_s, in: query, schema: {type: number}}
        - {name: max_rate_bps, in: query, schema: {type: integer}}
        - {name: max_wait_s, in: query, schema: {type: number}}
        - {name: viewer, in: query, schema: {type: string}}
        - {name: token, in: query, schema: {type: string}}
        - {name: reconnects, in: query, schema: {enum: [0, 1]}}
      responses:
        "302": {description: Sets a cookie; Location is a signed URL on a relay}
        default: {$ref: "#/components/responses/Problem"}
  /v1/titles/{id}/master.m3u8:
    get:
      summary: Play in an HLS player
      parameters:
        - $ref: "#/components/parameters/id"
        - {name: region, in: query, schema: {type: string}}
        - {name: buffer_bytes, in: query, schema: {type: integer, default: 4194304}}
        - {name: window_s, in: query, schema: {type: number, minimum: 8, default: 28}}
        - {name: position_s, in: query, schema: {type: number}}
        - {name: max_rate_bps, in: query, schema: {type: integer}}
        - {name: max_wait_s, in: query, schema: {type: number}}
        - {name: viewer, in: query, schema: {type: string}}
        - {name: token, in: query, schema: {type: string}}
        - {name: container, in: query, schema: {enum: [cmaf, ts]}}
      responses:
        "200":
          description: The master playlist of an admitted stream
          content: {application/vnd.apple.mpegurl: {}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/titles/{id}/manifest.mpd:
    get:
      summary: Play in a DASH player
      parameters:
        - $ref: "#/components/parameters/id"
        - {name: region, in: query, schema: {type: string}}
        - {name: buffer_bytes, in: query, schema: {type: integer, default: 4194304}}
        - {name: window_s, in: query, schema: {type: number, minimum: 8, default: 28}}
        - {name: position_s, in: query, schema: {type: number}}
        - {name: max_rate_bps, in: query, schema: {type: integer}}
        - {name: max_wait_s, in: query, schema: {type: number}}
        - {name: viewer, in: query, schema: {type: string}}
        - {name: token, in: query, schema: {type: string}}
      responses:
        "200":
          description: The MPD of an admitted stream
          content: {application/dash+xml: {}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/regions:
    get:
      summary: The configured regions
      responses:
        "200":
          description: Their names
          content:
            application/json:
              schema: {properties: {regions: {$ref: "#/components/schemas/Strings"}}}
  /v1/controllers:
    get:
      summary: The public URLs of all controllers, for a client that knows only one
      responses:
        "200":
          description: Each URL has no trailing slash
          content:
            application/json:
              schema:
                properties:
                  urls: {type: array, items: {type: string}}
  /v1/relays:
    get:
      summary: The relays of a region to which a viewer may send its calls
      parameters:
        - {name: region, in: query, schema: {type: string}}
      responses:
        "200":
          description: Sorted by name. The list is empty while the region has no relay
          content:
            application/json:
              schema:
                properties:
                  region: {type: string}
                  relays:
                    type: array
                    items: {properties: {name: {type: string}, url: {type: string}}}
                  fallback_relays:
                    description: Those of the region's fallback regions, if it has any
                    type: array
                    items: {properties: {name: {type: string}, url: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/leader:
    get:
      summary: The author of the newest log batch that this controller knows
      responses:
        "200":
          description: An empty leader means that it knows no batch
          content:
            application/json:
              schema:
                properties:
                  shard: {type: integer}
                  leader: {type: string}
                  sequence: {type: integer}
  /v1/resources:
    get:
      summary: Capacity and reservations, summed over the shards
      security: [{operatorToken: []}]
      parameters:
        - {name: shard, in: query, description: Only this shard, schema: {type: integer}}
        - {name: catalog, in: query, description: Count the titles anew, schema: {enum: [0, 1]}}
        - name: viewers
          in: query
          description: The viewers to list for each problem, from each shard
          schema: {type: integer, default: 0, maximum: 10000}
      responses:
        "200":
          description: The present state
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/resources/{link}:
    get:
      summary: One shared link with its history and future reservations
      security: [{operatorToken: []}]
      parameters:
        - {name: link, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The link
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Resource", required: [history]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/resources/{node}/{kind}:
    get:
      summary: One resource with its history and future reservations
      security: [{operatorToken: []}]
      parameters:
        - $ref: "#/components/parameters/node"
        - name: kind
          in: path
          required: true
          description: With uplink and downlink, node is a site or a region
          schema: {enum: [egress, ingress, buffer, uplink, downlink]}
      responses:
        "200":
          description: The resource
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Resource", required: [history]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/monitor:
    get:
      summary: The history and the counts that a standby copies; not a stable interface
      security: [{operatorToken: []}]
      responses:
        "200": {description: A MonitorReply message, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes/{node}/streams:
    get:
      summary: The streams that use a node, up to limit from each shard
      security: [{operatorToken: []}]
      parameters:
        - $ref: "#/components/parameters/node"
        - {name: limit, in: query, schema: {type: integer, default: 100, maximum: 10000}}
      responses:
        "200":
          description: Their viewer references
          content:
            application/json:
              schema:
                properties:
                  viewers_by_stream: {type: object, additionalProperties: {type: string}}
                  unreachable_shards: {$ref: "#/components/schemas/Integers"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/settings/{kind}/{target}:
    parameters:
      - name: kind
        in: path
        required: true
        schema: {enum: [drain, cap, close, pin, takedown, revoke]}
      - {name: target, in: path, required: true, schema: {type: string}}
    put:
      summary: Drain or revoke a node, cap a link, close a region, or pin or take down a title
      security: [{operatorToken: []}]
      requestBody:
        description: rate_bps for cap; optionally stopped for the drain of a relay
        content:
          application/json:
            schema: {properties: {rate_bps: {type: integer, minimum: 1}, stopped: {type: boolean}}}
      responses:
        "204": {description: Recorded}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      summary: Undo a setting
      security: [{operatorToken: []}]
      responses:
        "204": {description: Recorded}
        default: {$ref: "#/components/responses/Problem"}
  /v1/events:
    get:
      summary: A page of the audit record
      security: [{operatorToken: []}]
      parameters:
        - {name: viewer, in: query, schema: {type: string}}
        - {name: stream, in: query, schema: {type: string}}
        - {name: type, in: query, schema: {$ref: "#/components/schemas/EventType"}}
        - {name: since, in: query, description: "RFC 3339, Unix seconds, or with order=oldest: now", schema: {type: string}}
        - {name: until, in: query, description: RFC 3339 or Unix seconds, schema: {type: string}}
        - {name: order, in: query, schema: {enum: [newest, oldest], default: newest}}
        - {name: limit, in: query, schema: {type: integer, default: 100, maximum: 1000}}
        - {name: cursor, in: query, description: From the previous page, schema: {type: string}}
      responses:
        "200":
          description: The events of all shards
          content:
            application/json:
              schema:
                required: [events, cursor, has_more]
                properties:
                  events: {type: array, items: {$ref: "#/components/schemas/Event"}}
                  cursor: {type: string}
                  has_more: {type: boolean}
                  shard_count: {type: integer}
                  unreachable_shards: {$ref: "#/components/schemas/Integers"}
                  missing_batches:
                    description: Ranges of sequence numbers that are lost on every disk
                    type: array
                    items:
                      required: [shard, first, last]
                      properties: {shard: {type: integer}, first: {type: integer}, last: {type: integer}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      summary: Log another controller's publications and token refusals; not a stable interface
      security: [{operatorToken: []}]
      requestBody: {description: A LogBatch message, content: {application/octet-stream: {}}}
      responses:
        "204": {description: Recorded}
        default: {$ref: "#/components/responses/Problem"}
  /v1/log:
    get:
      summary: About 480 KiB of a shard's archived batches
      security: [{operatorToken: []}]
      parameters:
        - {name: shard, in: query, schema: {type: integer}}
        - {name: after, in: query, schema: {type: integer, default: 0}}
        - {name: before, in: query, schema: {type: integer}}
        - {name: since, in: query, description: "RFC 3339 or Unix seconds. With it, batches without an event and snapshot records are omitted", schema: {type: string}}
        - {name: until, in: query, description: RFC 3339 or Unix seconds, schema: {type: string}}
        - {name: local, in: query, schema: {enum: [0, 1], default: 0}}
      responses:
        "200":
          description: Length-delimited LogBatch messages; empty if there is none
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/log/state:
    get:
      summary: Which batches this controller has archived; not a stable interface
      security: [{operatorToken: []}]
      responses:
        "200":
          description: Sequence numbers; each end is exclusive
          content:
            application/json:
              schema:
                type: object
                properties:
                  synced_begin: {type: integer}
                  synced_end: {type: integer}
                  first_retained: {type: integer}
                  end: {type: integer}
        default: {$ref: "#/components/responses/Problem"}
  # These bodies are messages of src/protocol/title.proto; see replication.md.
  /v1/publications/{id}/origins:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      summary: The origins to upload a title to
      security: [{operatorToken: []}]
      responses:
        "200": {description: An UploadPlan message, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/publications/{id}:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      summary: A title's record, and the fence
      security: [{operatorToken: []}]
      responses:
        "200": {description: A PublicationState message, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      summary: Publish an uploaded version
      security: [{operatorToken: []}]
      requestBody: {description: A VersionRecord message, content: {application/octet-stream: {}}}
      responses:
        "204": {description: Published}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      summary: Change a title's name and description
      security: [{operatorToken: []}]
      requestBody: {description: A TitleLabel message, content: {application/octet-stream: {}}}
      responses:
        "204": {description: Changed}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      summary: Remove a title; playing streams finish
      security: [{operatorToken: []}]
      responses:
        "204": {description: Removed}
        default: {$ref: "#/components/responses/Problem"}
  /v1/catalog/fence:
    post:
      summary: Invalidate the conditional changes of titles that are still in transit
      security: [{operatorToken: []}]
      responses:
        "200": {description: A PublicationState message, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/catalog/rights-check:
    post:
      summary: Check the window and the territory names of a TitleRights message
      security: [{operatorToken: []}]
      responses:
        "204": {description: Valid}
        default: {$ref: "#/components/responses/Problem"}
  /v1/catalog/refresh:
    post:
      summary: Load the newest title records
      security: [{operatorToken: []}]
      responses:
        "202": {description: Some records remain to be loaded}
        "204": {description: Loaded}
        default: {$ref: "#/components/responses/Problem"}
  /v1/relays/{name}/idle:
    get:
      summary: Whether this controller finds a relay stopped or without streams
      security: [{operatorToken: []}]
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "204": {description: It does}
        default: {$ref: "#/components/responses/Problem"}
  /v1/catalog/backup:
    get:
      summary: The records of all published titles
      security: [{operatorToken: []}]
      responses:
        "200": {description: A StoreBackup message, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/catalog/restore:
    post:
      summary: Publish the titles that have no current version
      security: [{operatorToken: []}]
      requestBody: {description: A StoreBackup message, content: {application/octet-stream: {}}}
      responses:
        "200": {description: A RestoreReply message, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      summary: Prometheus metrics
      responses:
        "200": {description: The text exposition format, content: {text/plain: {}}}
  /healthz:
    get:
      summary: Whether the controller has its catalog and follows its log
      responses:
        "200": {description: Healthy, content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    operatorToken: {type: http, scheme: bearer}
    viewerToken: {type: http, scheme: bearer}
  parameters:
    id: {name: id, in: path, required: true, schema: {type: string}}
    node: {name: node, in: path, required: true, schema: {type: string}}
  requestBodies:
    PlaybackReport:
      description: What the client observed since its previous report
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            properties:
              startup_s: {type: number}
              stall_count: {type: integer}
              stall_s: {type: number}
              sequence: {type: integer, minimum: 0}
  responses:
    Problem:
      description: An error or a refusal (RFC 9457)
      content:
        application/problem+json:
          schema:
            required: [status, title, reason, detail]
            properties:
              status: {type: integer}
              title: {type: string}
              reason: {type: string}
              detail: {type: string}
              resource: {type: string}
              outcome:
                description: Of a setting that failed with 503. If it is partial, it is recorded
                enum: [partial, unknown]
    Stream:
      description: The stream
      content:
        application/json:
          schema:
            required: [id, state]
            oneOf:
              - required: [wait_s]
              - required: [media_url, rendition, relay, origin, protected, startup_delay_ms]
            properties:
              id: {type: string}
              state: {$ref: "#/components/schemas/State"}
              wait_s: {type: number}
              media_url: {type: string}
              manifest_url: {type: string, description: Only with the formats hls and dash}
              heartbeat_url:
                type: string
                description: On the stream's relay. A POST to it keeps the stream; it gives no media.
              relay_media_url:
                type: string
                description: >-
                  The signed URL to which media_url would now redirect for offset 0. Request it at once.
                  Absent if the playback has had a connection, or needs a new plan.
              backup_relay_url:
                type: string
                description: With relay_media_url, the base URL of the backup relay, if there is one.
              rendition: {type: integer}
              relay: {type: string}
              origin: {type: string}
              protected: {type: boolean}
              connected: {type: boolean}
              startup_delay_ms: {type: integer}
              playback_index: {type: integer}
              first_frame_index: {type: integer}
              position_s: {type: number}
              title_version: {type: string}
              synthetic: {type: boolean}
              frame_count: {type: integer}
              duration_s: {type: number}
              reservation: {$ref: "#/components/schemas/Reservation"}
              changes: {type: array, items: {$ref: "#/components/schemas/Event"}}
              has_all_changes: {type: boolean}
  schemas:
    Strings: {type: array, items: {type: string}}
    Integers: {type: array, items: {type: integer}}
    State: {enum: [admitted, queued, paused, parked, suspended, ended]}
    Availability: {enum: [up, unreachable, draining, quarantined, down]}
    EventType: {enum: [stream, switch_applied, refusal, node, operator, playback, publication,
                       token_refusal, shared_link]}
    Polyline:
      description: Pairs of a time in seconds and a byte offset
      type: array
      items: {type: array, prefixItems: [{type: number}, {type: integer}]}
    CurvePoint:
      properties:
        curve_index: {type: integer}
        buffer_bytes: {type: integer}
        rate_bps: {type: integer}
    Title:
      required: [id, version, name, description, duration_s, synthetic]
      properties:
        id: {type: string}
        version: {type: string}
        name: {type: string}
        description: {type: string}
        duration_s: {type: number}
        synthetic: {type: boolean}
        loaded:
          description: If false, this controller lacks the title's files, and duration_s is 0
          type: boolean
        available_from: {type: string, format: date-time}
        available_until: {type: string, format: date-time}
        territories: {$ref: "#/components/schemas/Strings"}
        content_hash: {type: string}
        frame_count: {type: integer}
        audio_languages: {$ref: "#/components/schemas/Strings"}
        audio_tracks:
          type: array
          items:
            properties:
              language: {type: string}
              role: {enum: [main, description, hearing_impaired, commentary]}
        subtitle_languages: {$ref: "#/components/schemas/Strings"}
        origins: {$ref: "#/components/schemas/Strings"}
        damaged_origins: {$ref: "#/components/schemas/Strings"}
        renditions:
          type: array
          items:
            properties:
              size_bytes: {type: integer}
              mean_rate_bps: {type: integer}
              curve: {type: array, items: {$ref: "#/components/schemas/CurvePoint"}}
    Reservation:
      required: [state]
      properties:
        state: {$ref: "#/components/schemas/State"}
        relay: {type: string}
        origin: {type: string}
        backup_relay: {type: string}
        backup_origin: {type: string}
        relay_buffer_bytes: {type: integer}
        floor_bps: {type: integer}
        cached: {type: boolean}
        rendition: {type: integer}
        first_frame_index: {type: integer, description: Where this rendition starts}
        position_s: {type: number}
        planned_switches:
          description: The rendition switches after the start of this plan
          type: array
          items:
            properties: {position_s: {type: number}, rendition: {type: integer}}
        send_schedule: {$ref: "#/components/schemas/CurvePoint"}
        fetch_schedule: {$ref: "#/components/schemas/CurvePoint"}
    Event:
      description: audit.md lists the further fields of each type
      required: [time, shard, sequence, index, type]
      additionalProperties: true
      properties:
        time: {type: string, format: date-time}
        shard: {type: integer}
        sequence: {type: integer}
        index: {type: integer}
        type: {$ref: "#/components/schemas/EventType"}
        stream: {type: string}
        viewer: {type: string}
        cause: {type: string}
        reservation: {$ref: "#/components/schemas/Reservation"}
        previous_reservation: {$ref: "#/components/schemas/Reservation"}
    Resource:
      required: [name, node, availability, overcommitted, stream_count]
      patternProperties:
        "^(measured|limit|demand|reserved|used|backup_spare|floor)_(bps|bytes)$": {type: integer}
        "^(demand_)?forecast_(bps|bytes)$": {$ref: "#/components/schemas/Integers"}
      properties:
        name: {type: string}
        node: {type: string, description: Empty for a shared link}
        shared_link:
          properties:
            kind: {enum: [declared, implicit, inferred]}
            origins: {$ref: "#/components/schemas/Strings"}
            regions: {$ref: "#/components/schemas/Strings"}
            has_known_limit: {type: boolean, description: If false, limit_bps is an upper bound}
        availability: {$ref: "#/components/schemas/Availability"}
        overcommitted: {type: boolean}
        demand_fraction: {type: number, description: Demand divided by limit; 1 if the limit is 0}
        dropped: {type: boolean}
        loss_fraction: {type: number, description: Of the link's nominal rate}
        closure: {type: string, description: Why it takes no new streams at present}
        shard_count: {type: integer}
        stream_count: {type: integer}
        redirected_player_count: {type: integer, description: Segment players whose requests a relay redirects}
        unprotected_count: {type: integer}
        forecast_interval_s: {type: number}
        history:
          description: The measured, limit, demand, reserved and used amounts by Unix time
          additionalProperties: {type: object, additionalProperties: {type: integer}}
        unreachable_shards: {$ref: "#/components/schemas/Integers"}
    Status:
      required: [shards, unreachable_shards, nodes, resources, settings, refusals]
      properties:
        unreachable_shards: {$ref: "#/components/schemas/Integers"}
        resources: {type: array, items: {$ref: "#/components/schemas/Resource"}}
        pools:
          description: The relays of each region by kind of resource, and the origins
          type: array
          items:
            patternProperties: {"^(limit|demand|reserved|used)_(bps|bytes)$": {type: integer}}
            properties:
              name: {type: string}
              region: {type: string, description: Empty for the origins}
              demand_fraction: {type: number}
        regions:
          type: array
          items:
            patternProperties: {"^(relay|up_relay|stream|unprotected)_count$": {type: integer}}
            properties:
              name: {type: string}
              closed: {type: boolean}
              bottleneck: {type: string, description: Its pool or shared link with most demand}
              demand_fraction: {type: number}
        problems:
          type: array
          items:
            properties:
              name: {type: string}
              kind: {type: string, description: runbook.md lists the kinds}
              severity: {enum: [failure, warning]}
              resource: {type: string, description: "Or a node, a region, a shard or catalog"}
              problem: {type: string}
              stream_count: {type: integer, description: The viewers affected}
              viewers_by_stream: {type: object, additionalProperties: {type: string}}
        control_nodes:
          type: array
          items:
            properties:
              name: {type: string}
              role: {enum: [controller, store]}
              availability: {enum: [up, unhealthy, down]}
        unregistered_nodes: {type: array, items: {properties: {name: {type: string}}}}
        catalog:
          properties:
            title_count: {type: integer}
            under_replicated_count: {type: integer}
            unavailable_count: {type: integer}
            damaged_count: {type: integer}
            single_site_count: {type: integer}
            no_backup_count: {type: integer}
            missing_origin_count: {type: integer}
            damaged_titles: {$ref: "#/components/schemas/Strings"}
            dependent_titles_by_origin: {additionalProperties: {type: integer}}
        shards:
          type: array
          items:
            patternProperties:
              "^(stream|cache_fill|queued|paused|parked|suspended|stalled)_count$": {type: integer}
            properties:
              name: {type: string}
              shard: {type: integer}
              leader: {type: string}
              available: {type: boolean}
              epoch: {type: integer}
              sequence: {type: integer}
              is_shared_by_setting:
                description: The shard's settings, each with whether every shard must have it
                additionalProperties: {type: boolean}
        nodes:
          type: array
          items:
            patternProperties: {"^(stream|cache_fill|unprotected|redirected_player)_count$": {type: integer}}
            properties:
              name: {type: string}
              role: {enum: [relay, origin]}
              region: {type: string}
              url: {type: string}
              availability: {$ref: "#/components/schemas/Availability"}
        settings:
          type: array
          items:
            properties:
              name: {type: string}
              kind: {type: string}
              target: {type: string}
              enabled: {type: boolean}
              rate_bps: {type: number}
        refusals:
          type: array
          items:
            properties:
              name: {type: string}
              reason: {type: string}
              resource: {type: string}
              count: {type: integer}
