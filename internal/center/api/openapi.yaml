openapi: 3.0.3
info:
  title: tracefold
  version: "1"
  description: |
    The stable API. A later release may add routes, parameters, fields and values of enumerations, so ignore those that you do not know.

    Any center node answers any request. A parameter that a route does not take is an error. Off loopback, send a token or a client
    certificate. A route whose `x-role` is `investigator` gives real traces, and refuses a viewer.

    PromQL and the APIs of Jaeger, Tempo and Pyroscope follow those projects' own descriptions.
servers:
  - url: /
security:
  - token: []

paths:
  /tracefold/v1/regions:
    get:
      operationId: getRegions
      description: Lists every region that is configured or has reported, as it is now.
      x-role: viewer
      parameters:
        - $ref: "#/components/parameters/region"
      responses:
        "200":
          description: The answer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Regions"}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/bucket:
    get:
      operationId: getBucket
      description: Says how copying history to the center's bucket goes.
      x-role: viewer
      responses:
        "200":
          description: The answer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/BucketAnswer"}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/receivers:
    get:
      operationId: getReceivers
      description: Says how sending goes to each receiver of series or alerts that this node is configured with.
      x-role: viewer
      responses:
        "200":
          description: The answer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Receivers"}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/windows:
    get:
      operationId: getWindows
      description: Lists each region's windows, with their states.
      x-role: viewer
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/service"
      responses:
        "200":
          description: The answer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Windows"}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/operations:
    get:
      operationId: getOperations
      description: Gives the counts and percentiles of each operation.
      x-role: viewer
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/service"
        - $ref: "#/components/parameters/operation"
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/where"
        - {name: by, in: query, schema: {type: array, items: {type: string}}, description: "Dimensions, and `kind`, by which to split the rows."}
      responses:
        "200":
          description: The answer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Operations"}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/timeline:
    get:
      operationId: getTimeline
      description: Gives each service's counts for every 5 s.
      x-role: viewer
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/service"
        - {name: kind, in: query, schema: {type: string}, description: "`served` counts only requests. There is no other value."}
      responses:
        "200":
          description: The answer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Timeline"}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/costs/model:
    get:
      operationId: getModelCosts
      description: Divides the bytes of each region's last model in the range among its services and their attribute keys.
      x-role: viewer
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/service"
        - {name: limit, in: query, schema: {type: integer}, description: "How many services to list for each region. The default is 20, and the most is 100."}
        - {name: sort, in: query, schema: {type: string, enum: [attributes, trees, names, profiles]}, description: Lists the services that have most bytes in this part. The default is by all their bytes.}
      responses:
        "200":
          description: The answer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/ModelCosts"}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/costs/intake:
    get:
      operationId: getIntakeCosts
      description: Divides the bytes of the spans that each region took among its services and their attribute keys. It covers the range's last ten minutes at most, and without `from` its last minute.
      x-role: investigator
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/service"
        - {name: limit, in: query, schema: {type: integer}, description: "How many services to list for each region. The default is 20, and the most is 100."}
      responses:
        "200":
          description: The answer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/IntakeCosts"}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/dimensions:
    get:
      operationId: getDimensions
      description: Lists the keys that `where` and `by` take.
      x-role: viewer
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/service"
      responses:
        "200":
          description: The answer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Dimensions"}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/edges:
    get:
      operationId: getEdges
      description: Gives the service graph.
      x-role: viewer
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/service"
        - $ref: "#/components/parameters/where"
        - {name: callers, in: query, schema: {type: boolean}, description: "List the calls that `service` gets, and not those that it makes."}
        - {name: peers, in: query, schema: {type: boolean}, description: "Add outside hosts, databases and topics."}
        - {name: by, in: query, schema: {type: array, items: {type: string}}, description: Dimensions of the calls' ends by which to split the rows.}
      responses:
        "200":
          description: The answer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Edges"}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/profile:
    get:
      operationId: getProfile
      description: Gives one merged profile, as gzipped pprof.
      x-role: viewer
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/service"
        - $ref: "#/components/parameters/operation"
        - {name: type, in: query, schema: {type: string, enum: [cpu, wall]}, description: "The default is `cpu`, unless there is only wall time."}
        - {name: version, in: query, schema: {type: string}, description: One version of the service.}
      responses:
        "200":
          description: The answer.
          headers:
            Tracefold-Warning: {$ref: "#/components/headers/Warning"}
          content:
            application/octet-stream: {}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/profiles:
    get:
      operationId: getProfiles
      description: Gives the totals of the profiles that were received.
      x-role: viewer
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/service"
      responses:
        "200":
          description: The answer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Profiles"}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/export:
    get:
      operationId: export
      description: Streams regenerated traces, as lines of OTLP/JSON. A failure half way breaks the connection.
      x-role: viewer
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/service"
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/operation"
        - $ref: "#/components/parameters/where"
        - $ref: "#/components/parameters/errors"
        - $ref: "#/components/parameters/min_duration"
        - $ref: "#/components/parameters/max_duration"
      responses:
        "200":
          description: The answer.
          headers:
            Tracefold-Warning: {$ref: "#/components/headers/Warning"}
          content:
            application/x-ndjson: {}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/changes:
    get:
      operationId: getChanges
      description: Lists the times in which a service's errors, latency or traffic were not as usual. Without `service`, it has each service's foremost change.
      x-role: viewer
      parameters:
        - $ref: "#/components/parameters/requiredFrom"
        - $ref: "#/components/parameters/requiredTo"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/service"
        - $ref: "#/components/parameters/where"
        - $ref: "#/components/parameters/operation"
        - $ref: "#/components/parameters/role"
        - $ref: "#/components/parameters/base_from"
        - $ref: "#/components/parameters/base_to"
        - {name: since, in: query, schema: {type: string}, description: A time at which `comparison` is to split the range. It needs `service`.}
      responses:
        "200":
          description: The answer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Changes"}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/causes:
    get:
      operationId: getCauses
      description: Ranks the attribute values that go with a service's failing spans, and with its slow ones. `role` is `served` by default. Give a baseline to have a new version compared with the time before it.
      x-role: viewer
      parameters:
        - $ref: "#/components/parameters/requiredFrom"
        - $ref: "#/components/parameters/requiredTo"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/requiredService"
        - $ref: "#/components/parameters/where"
        - $ref: "#/components/parameters/operation"
        - $ref: "#/components/parameters/role"
        - $ref: "#/components/parameters/base_from"
        - $ref: "#/components/parameters/base_to"
      responses:
        "200":
          description: The answer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Causes"}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/compare/spans:
    get:
      operationId: compareSpans
      description: Splits a service's spans or calls into rows, and compares each with the baseline.
      x-role: viewer
      parameters:
        - $ref: "#/components/parameters/requiredFrom"
        - $ref: "#/components/parameters/requiredTo"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/requiredService"
        - $ref: "#/components/parameters/where"
        - $ref: "#/components/parameters/operation"
        - $ref: "#/components/parameters/role"
        - $ref: "#/components/parameters/base_from"
        - $ref: "#/components/parameters/base_to"
        - {name: by, in: query, required: true, schema: {type: string, enum: [operation, region, caller, callee]}, description: "What a row is. Calls are counted for a whole service, so `caller` and `callee` take no `operation` or `role`."}
      responses:
        "200":
          description: The answer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Table"}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/compare/values:
    get:
      operationId: compareValues
      description: Splits a service's spans by the values of one attribute, and compares each with the baseline. It lists up to 500, those that changed first.
      x-role: viewer
      parameters:
        - $ref: "#/components/parameters/requiredFrom"
        - $ref: "#/components/parameters/requiredTo"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/requiredService"
        - $ref: "#/components/parameters/where"
        - $ref: "#/components/parameters/operation"
        - $ref: "#/components/parameters/role"
        - $ref: "#/components/parameters/base_from"
        - $ref: "#/components/parameters/base_to"
        - {name: key, in: query, required: true, schema: {type: string}, description: An attribute or a dimension.}
      responses:
        "200":
          description: The answer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/ValueTable"}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/compare/trees:
    get:
      operationId: compareTrees
      description: Compares a service's call trees and critical paths with the baseline's. `role` cannot be `made`.
      x-role: viewer
      parameters:
        - $ref: "#/components/parameters/requiredFrom"
        - $ref: "#/components/parameters/requiredTo"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/requiredService"
        - $ref: "#/components/parameters/where"
        - $ref: "#/components/parameters/operation"
        - $ref: "#/components/parameters/role"
        - $ref: "#/components/parameters/base_from"
        - $ref: "#/components/parameters/base_to"
      responses:
        "200":
          description: The answer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Trees"}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/compare/profiles:
    get:
      operationId: compareProfiles
      description: Compares a service's profile with that of the baseline, of another version, or both.
      x-role: viewer
      parameters:
        - $ref: "#/components/parameters/requiredFrom"
        - $ref: "#/components/parameters/requiredTo"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/requiredService"
        - $ref: "#/components/parameters/operation"
        - $ref: "#/components/parameters/base_from"
        - $ref: "#/components/parameters/base_to"
        - {name: type, in: query, schema: {type: string, enum: [cpu, wall]}, description: "The default is `cpu`, unless there is only wall time."}
        - {name: version, in: query, schema: {type: string}, description: One version of the service.}
        - {name: base_version, in: query, schema: {type: string}, description: The version to compare with.}
      responses:
        "200":
          description: The answer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/ProfileComparison"}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/real/traces:
    get:
      operationId: getRealTraces
      description: Lists the real traces that the center keeps, newest first. One span must pass every filter.
      x-role: investigator
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/service"
        - $ref: "#/components/parameters/operation"
        - $ref: "#/components/parameters/where"
        - $ref: "#/components/parameters/errors"
        - $ref: "#/components/parameters/min_duration"
        - $ref: "#/components/parameters/max_duration"
        - $ref: "#/components/parameters/limit"
        - {name: kind, in: query, schema: {type: string}, description: "The span's kind, or a list with commas of the reasons for which traces were kept."}
      responses:
        "200":
          description: The answer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/RealTraces"}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/real/traces/{id}:
    get:
      operationId: getRealTrace
      description: Gives one real trace, which is fetched from the regions' rings if need be.
      x-role: investigator
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}, description: "A trace id in hexadecimal, a UUID, an X-Ray id or a whole `traceparent`."}
        - {name: recall, in: query, schema: {type: boolean}, description: "If false, no region is asked."}
        - {name: format, in: query, schema: {type: string, enum: [json, protobuf]}, description: "`protobuf` gives one OTLP request."}
      responses:
        "200":
          description: The answer.
          headers:
            Tracefold-Warning: {$ref: "#/components/headers/Warning"}
          content:
            application/json: {schema: {$ref: "#/components/schemas/RealTrace"}}
            application/x-protobuf: {}
        "404":
          description: The trace was not found.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Miss"}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/search:
    get:
      operationId: search
      description: Searches every span in the regions' rings, for traces in which one span passes every filter.
      x-role: investigator
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/service"
        - $ref: "#/components/parameters/operation"
        - $ref: "#/components/parameters/where"
        - $ref: "#/components/parameters/errors"
        - $ref: "#/components/parameters/min_duration"
        - $ref: "#/components/parameters/max_duration"
        - $ref: "#/components/parameters/limit"
        - {name: kind, in: query, schema: {type: string, enum: [server, client, producer, consumer, internal, unspecified]}, description: The span's kind.}
        - {name: attr, in: query, schema: {type: array, items: {type: string}}, description: "`KEY=VALUE`, or `KEY` for any value."}
        - {name: value, in: query, schema: {type: string}, description: "Some attribute has this value, whatever its key."}
        - {name: contains, in: query, schema: {type: string}, description: Some attribute has this text in it.}
        - {name: query, in: query, schema: {type: string}, description: "A query in JSON, as the manual's page on search describes. Beside it, only `from`, `to` and `region` narrow the search."}
        - {name: budget, in: query, schema: {type: string}, description: "How long the regions search. The default is `10s`, and the most is `2m`."}
        - {name: stream, in: query, schema: {type: boolean}, description: "Send the answer so far, as a line of JSON, whenever it changes."}
      responses:
        "200":
          description: The answer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Search"}}
            application/x-ndjson: {}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/status:
    servers:
      - {url: "http://localhost:4318", description: An edge's OTLP/HTTP port}
    get:
      operationId: getStatus
      description: Gives the state of an edge and of its region. Edges serve this route, and the center does not.
      responses:
        "200":
          description: The answer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/EdgeStatus"}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

  /tracefold/v1/openapi.yaml:
    get:
      operationId: getDescription
      description: Gives this description.
      x-role: viewer
      responses:
        "200":
          description: The answer.
          content:
            application/yaml: {}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Failure"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}

  headers:
    Warning: {schema: {type: string}, description: It is repeated for each thing that an answer which is not JSON lacks.}

  responses:
    Unauthorized:
      description: There is no valid token, certificate or session.
    Failure:
      description: |
        400: a parameter is wrong. 403: the user's role does not allow it. 422: the query passed a limit, so ask for less.
        500: an unexpected failure. 503: this node is behind, cut off or busy, so ask another.
      content:
        application/json: {schema: {$ref: "#/components/schemas/Failure"}}

  parameters:
    from: {name: from, in: query, schema: {type: string}, description: "RFC 3339 or Unix seconds. The range takes whole windows, those that overlap from <= t < to."}
    to: {name: to, in: query, schema: {type: string}, description: "The end of the range, written like `from`."}
    requiredFrom: {name: from, in: query, required: true, schema: {type: string}, description: "RFC 3339 or Unix seconds. The range takes whole windows, those that overlap from <= t < to."}
    requiredTo: {name: to, in: query, required: true, schema: {type: string}, description: "The end of the range, written like `from`."}
    region: {name: region, in: query, schema: {type: array, items: {type: string}}, description: "Region names, repeated or with commas. The default is all."}
    service: {name: service, in: query, schema: {type: string}, description: One service's name.}
    requiredService: {name: service, in: query, required: true, schema: {type: string}, description: One service's name.}
    operation: {name: operation, in: query, schema: {type: string}, description: "One operation, by the name of its spans."}
    kind: {name: kind, in: query, schema: {type: string, enum: [server, client, producer, consumer, internal, unspecified, served]}, description: The spans' kind. `served` is the server and consumer spans that are not nested in another.}
    where: {name: where, in: query, schema: {type: array, items: {type: string}}, description: "A dimension and its value, as in `http.route=/pay`. An empty value selects the spans without one."}
    errors: {name: errors, in: query, schema: {type: boolean}, description: Only traces in which the span failed.}
    min_duration: {name: min_duration, in: query, schema: {type: string}, description: "The least duration of the span, such as `250ms`."}
    max_duration: {name: max_duration, in: query, schema: {type: string}, description: "The greatest duration of the span, such as `1.5s`."}
    limit: {name: limit, in: query, schema: {type: integer}, description: "How many traces to return. The default is 20, and the most is 1,000."}
    role: {name: role, in: query, schema: {type: string, enum: [served, made, all]}, description: "Which of the service's spans count: the requests that it served, the calls that it made, or all."}
    base_from: {name: base_from, in: query, schema: {type: string}, description: "The start of the baseline, which is the range to compare with. `changes` suggests one."}
    base_to: {name: base_to, in: query, schema: {type: string}, description: The end of the baseline.}

  schemas:
    WindowState: {type: string, enum: [applied, pending, lost, expired]}

    Failure:
      type: object
      required: [error]
      properties:
        error: {type: string}

    Miss:
      type: object
      allOf: [{$ref: "#/components/schemas/Failure"}]
      required: [reasons]
      properties:
        reasons: {type: array, items: {$ref: "#/components/schemas/MissReason"}, nullable: true}

    MissReason:
      description: Why one region gave no spans.
      type: object
      required: [region, why]
      properties:
        region: {type: string}
        why: {type: string}

    Mark:
      description: A run of one region's windows, and what an answer lacks there.
      type: object
      required: [region, start, end, state]
      properties:
        region: {type: string}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
        state: {$ref: "#/components/schemas/WindowState"}
        code: {type: string, description: "The cause, for programs. The manual's page on marks lists the codes."}
        reason: {type: string, description: "The cause, for people. Its wording may change."}
        other_region: {type: string}
        detail: {type: string}

    BadClock:
      description: A service whose data had impossible times, and counts at its arrival.
      type: object
      required: [region, service, start, end]
      properties:
        region: {type: string}
        service: {type: string, description: Empty for the services that a window had no room to name.}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}

    Coverage:
      description: What an answer lacks.
      type: object
      required: [gaps, incomplete]
      properties:
        gaps: {type: array, items: {$ref: "#/components/schemas/Mark"}, description: "Windows that add nothing to the answer, which does not mean that they had no traffic."}
        incomplete: {type: array, items: {$ref: "#/components/schemas/Mark"}, description: Windows that may lack some data.}
        notes: {type: array, items: {$ref: "#/components/schemas/Mark"}, description: Windows that only need explaining.}
        bad_clocks: {type: array, items: {$ref: "#/components/schemas/BadClock"}}

    Regions:
      type: object
      required: [regions, short_files]
      properties:
        regions: {type: array, items: {$ref: "#/components/schemas/Region"}}
        short_files: {type: integer, description: How many of the center's stored files lack a copy.}
        version: {type: integer, description: The center's group version.}
        upgrade: {type: string, description: "What is left of the center's upgrade, or nothing."}

    Region:
      type: object
      required: [name, window_ns, epoch, heartbeat]
      properties:
        name: {type: string}
        window_ns: {type: integer, format: int64}
        epoch: {type: integer, description: "It is 0 until the region delivers, and rises when the region is rebuilt."}
        first: {type: string, format: date-time, description: "Every window from `first` and before `next` is applied, lost or expired."}
        next: {type: string, format: date-time}
        sums_from: {type: string, format: date-time, description: Earlier windows are expired.}
        models_from: {type: string, format: date-time, description: Earlier windows have no traces.}
        details_from: {type: string, format: date-time, description: Earlier windows have no profiles or counts by value.}
        compacted_until: {type: string, format: date-time, description: Earlier windows are kept only in blocks of history.}
        conflicts: {type: array, items: {type: string, format: date-time}, description: Windows that got a second model.}
        heartbeat: {allOf: [{$ref: "#/components/schemas/Heartbeat"}], nullable: true, description: Null if the region never reported.}

    BucketAnswer:
      type: object
      required: [bucket]
      properties:
        bucket: {allOf: [{$ref: "#/components/schemas/BucketStatus"}], nullable: true, description: Null if the center has none.}

    BucketStatus:
      type: object
      required: [url, node, late]
      properties:
        url: {type: string}
        node: {type: string, description: "The center node that copies, or empty if none has yet."}
        started: {type: string, format: date-time, description: When a node first tried.}
        copied_at: {type: string, format: date-time, description: The bucket has all that the center had at this time.}
        late: {type: boolean, description: Several more copies should have been completed by now.}
        error: {type: string, description: Why copying fails now.}
        failing_since: {type: string, format: date-time}
        other_history: {type: string, description: "The newest snapshot of a history that this center did not start from, whose files stay in the bucket."}

    Receivers:
      type: object
      required: [receivers]
      properties:
        receivers: {type: array, items: {$ref: "#/components/schemas/Receiver"}}

    Receiver:
      type: object
      required: [kind, url, node]
      properties:
        kind: {type: string, description: "`remote_write` or `alertmanager`."}
        url: {type: string, description: Without its query.}
        node: {type: string, description: "The center node that sends, or empty if none has reported on this receiver yet."}
        error: {type: string, description: Why sending fails now.}
        failing_since: {type: string, format: date-time}
        sent_until: {type: object, additionalProperties: {type: string, format: date-time}, description: "For each region, the end of the last window whose series were sent."}
        refusal: {type: string, description: "Why the receiver turned samples down for good, if it did in the last hour."}
        refused_at: {type: string, format: date-time}
        unknown_labels: {type: array, items: {type: string}, description: The chosen labels that no dimension has.}
        firing: {type: integer, description: How many alerts fire.}

    Heartbeat:
      type: object
      required: [at, center, status]
      properties:
        at: {type: string, format: date-time}
        center: {type: string, description: The node that received it.}
        status: {$ref: "#/components/schemas/RegionStatus"}
        dropped: {type: object, additionalProperties: {type: string, format: date-time}, description: "For each key that the region drops, the first window from which no stored model has it, or the year 1 if it has always been dropped."}
        began: {type: string, format: date-time, description: The region's first open window. It is there until the first delivery.}
        began_in: {type: string, description: The `history` that came with `began`.}

    Spool:
      type: object
      required: [spool_bytes, spool_limit_bytes, spool_windows]
      properties:
        spool_bytes: {type: integer, format: int64}
        spool_limit_bytes: {type: integer, format: int64}
        spool_windows: {type: integer}

    RegionStatus:
      type: object
      allOf: [{$ref: "#/components/schemas/Spool"}]
      required: [shipper, link_bits_per_second, link_used_bits_per_second, size, nodes]
      properties:
        shipper: {type: string, description: The edge that sends the region's models.}
        link_bits_per_second: {type: integer, format: int64}
        link_used_bits_per_second: {type: integer, format: int64, description: Over the last 10 s.}
        open_window: {type: string, format: date-time, description: The first window that is not committed.}
        clock: {type: string, format: date-time, description: "The region's time when it sent the heartbeat. It is absent while the region's log stands still."}
        history: {type: string, description: It changes when the region's etcd may have lost data.}
        confirmed: {type: string, format: date-time, description: The last window that a center confirmed.}
        restored: {type: string, format: date-time, description: When the region last started from copies of its data.}
        since: {type: string, format: date-time, description: The first window that any center listed.}
        version: {type: integer, description: The region's group version. Its windows wait while that is above the center's.}
        drop_keys: {type: array, items: {type: string}}
        size: {type: integer, description: How many edges the region is meant to have.}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}, nullable: true}
        detail: {$ref: "#/components/schemas/Progress"}

    Node:
      type: object
      required: [name, up]
      properties:
        name: {type: string}
        zone: {type: string}
        up: {type: boolean}
        voter: {type: boolean}
        draining: {type: boolean}
        leaderless: {type: boolean, description: It is a voter whose etcd has no leader.}

    Progress:
      description: How a region is doing.
      type: object
      required: [leader, time, next_window, copies, real_traces]
      properties:
        leader: {type: string}
        time: {type: string, format: date-time, description: That of the last log position.}
        next_window: {type: string, format: date-time, description: The first window that is not committed.}
        copies: {type: integer, description: How many an acknowledgement waits for.}
        load: {$ref: "#/components/schemas/Load"}
        pushback: {type: string, description: Why the region refuses data.}
        counted_only: {type: number, description: "The share of its traces that it only counts, as it is overloaded."}
        segments_in_doubt: {type: integer, description: Files of the log that a model has gone without.}
        doubts: {type: array, items: {type: string}, description: "Up to ten of those, each with what it waits for."}
        short_files: {type: integer, description: Stored files that lack a copy.}
        stalled: {type: string, description: Why the region makes no progress.}
        upgrade: {type: string, description: What is left of its upgrade.}
        spared: {type: object, additionalProperties: {type: string}, description: "Why, by the name of each edge that is spared for being slow."}
        spool_seconds_left: {type: integer, format: int64, description: How long the spool could go on filling.}
        real_traces: {$ref: "#/components/schemas/RingStatus"}

    Load:
      description: That of the edge that is nearest its limit.
      type: object
      required: [percent, of, node]
      properties:
        percent: {type: integer}
        of: {type: string, description: "`cpu`, `shard` or `memory`."}
        node: {type: string}

    RingStatus:
      type: object
      required: [recall_seconds, sample_one_in]
      properties:
        recall_seconds: {type: integer, format: int64, description: How far back the shortest ring reaches.}
        sample_one_in: {type: integer, format: int64, description: "The rate of the uniform sample, or 0 if there is none."}

    EdgeStatus:
      type: object
      allOf: [{$ref: "#/components/schemas/Spool"}, {$ref: "#/components/schemas/Progress"}]
      required: [node, region, nodes, disk_bytes, disk_budget_bytes]
      properties:
        node: {type: string}
        region: {type: string}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}, nullable: true}
        disk_bytes: {type: integer, format: int64}
        disk_budget_bytes: {type: integer, format: int64}
        refusing: {type: string, description: Why this edge alone takes no new data.}

    Windows:
      type: object
      required: [windows]
      properties:
        windows: {type: array, items: {$ref: "#/components/schemas/Window"}}

    Window:
      type: object
      required: [region, start, end, state, incomplete, coarsened, spans, model_bytes, applied_at]
      properties:
        region: {type: string}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
        state: {$ref: "#/components/schemas/WindowState"}
        reason: {type: string, description: Why it is lost.}
        incomplete: {type: array, items: {type: string}, description: The reasons for which it may lack data.}
        coarsened: {type: boolean}
        coarsened_services: {type: array, items: {$ref: "#/components/schemas/Coarsened"}}
        counted_only: {type: integer, format: int64, description: "How many of its spans were only counted, as the region was overloaded. They are in no tree, call or attribute value."}
        spans: {type: integer, format: int64, description: Those that ended in the window. Late spans make it grow.}
        model_bytes: {type: integer, format: int64, description: What its model took on the link.}
        applied_at: {type: string, format: date-time, nullable: true}
        model_version: {type: integer, description: "The version of its model's format, which tells which release of the edges made it: 2 is 2a0b32d, 3 is 2416ff7, 4 is 732badbd, 5 is c298602d, 6 is 1672ed94, and later releases have higher ones. For old windows that were merged, it is the lowest among them. It is absent if a center of 1672ed94 or earlier applied the window."}
        epoch: {type: integer}
        sums_only: {type: boolean, description: "Its traces and profiles have expired, or were lost."}
        bad_clocks: {type: array, items: {type: string}, description: Services whose data was counted at its arrival.}

    Coarsened:
      type: object
      required: [service, gave_up, error]
      properties:
        service: {type: string}
        gave_up: {type: array, items: {type: string}}
        error: {type: number, description: The bound on the relative error of its percentiles.}
        counted_only: {type: integer, format: int64, description: "How many of its spans were only counted, if it gave up whole traces."}

    Spans:
      description: The figures of a set of spans.
      type: object
      required: [count, errors]
      properties:
        count: {type: integer, format: int64}
        errors: {type: integer, format: int64}
        p50_ns: {type: integer, format: int64, description: "`operations` and `edges` always have both percentiles. The routes under `compare/` leave them out where no durations are known."}
        p99_ns: {type: integer, format: int64}
        coarsened: {type: boolean, description: A model gave up something that touches these spans.}
        error: {type: number, description: "If so, the bound on the relative error of the percentiles."}
        may_be_low: {type: boolean, description: Some of the spans may be counted under a folded name.}
        estimate: {allOf: [{$ref: "#/components/schemas/Spans"}], description: "If some spans state a sampling rate, the figures with each span weighted by it."}

    Group:
      type: object
      properties:
        dimensions: {type: object, additionalProperties: {type: string}, description: The row's values of the keys in `by`.}
        dimensions_unknown: {type: boolean, description: A key that is not listed may have had any value.}

    Operations:
      type: object
      allOf: [{$ref: "#/components/schemas/Coverage"}]
      required: [operations]
      properties:
        operations: {type: array, items: {$ref: "#/components/schemas/Operation"}}

    Operation:
      type: object
      allOf: [{$ref: "#/components/schemas/Group"}, {$ref: "#/components/schemas/Spans"}]
      required: [region, service, operation]
      properties:
        region: {type: string}
        service: {type: string}
        operation: {type: string}
        kind: {type: string, description: With `by=kind`.}
        nested: {type: boolean, description: With `by=kind`. The spans are requests within another request of their service.}

    Timeline:
      type: object
      allOf: [{$ref: "#/components/schemas/Coverage"}]
      required: [timeline]
      properties:
        timeline: {type: array, items: {$ref: "#/components/schemas/TimelineRow"}}

    TimelineRow:
      type: object
      required: [region, service, start, end, count, errors]
      properties:
        region: {type: string}
        service: {type: string}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
        count: {type: integer, format: int64}
        errors: {type: integer, format: int64}
        no_detail: {type: boolean, description: "The row is a whole window, because an earlier release kept no finer time."}

    ModelCosts:
      type: object
      allOf: [{$ref: "#/components/schemas/Coverage"}]
      required: [regions]
      properties:
        regions: {type: array, items: {$ref: "#/components/schemas/RegionModelCosts"}}

    RegionModelCosts:
      type: object
      allOf: [{$ref: "#/components/schemas/Costs"}]
      required: [region, link_bytes]
      properties:
        region: {type: string}
        start: {type: string, format: date-time, description: The start of the model's window.}
        end: {type: string, format: date-time}
        link_bytes: {type: integer, format: int64, description: "What crossed the link. `bytes` is the whole file, with the names and symbols that the center already had."}
        unknown: {type: string, description: "Why there are no figures, if there are none."}

    IntakeCosts:
      type: object
      required: [from, to, regions]
      properties:
        from: {type: string, format: date-time, description: The figures are of the requests that arrived from then on.}
        to: {type: string, format: date-time}
        regions: {type: array, items: {$ref: "#/components/schemas/RegionIntakeCosts"}}

    RegionIntakeCosts:
      type: object
      allOf: [{$ref: "#/components/schemas/Costs"}]
      required: [region, requests, requests_read, gaps]
      properties:
        region: {type: string}
        requests: {type: integer, format: int64}
        requests_read: {type: integer, format: int64, description: "Unless this equals `requests`, all figures are estimates from a random sample."}
        gaps: {type: array, items: {$ref: "#/components/schemas/SearchGap"}, description: The times of which requests may be missing.}
        unknown: {type: string, description: "Why there are no figures, if there are none."}

    Costs:
      type: object
      required: [bytes, services, other_services, other_bytes]
      properties:
        bytes: {type: integer, format: int64, description: "The sum of the services' bytes and `other_bytes`."}
        services: {type: array, items: {$ref: "#/components/schemas/ServiceCost"}, description: "The largest first, after any that gave something up."}
        other_services: {type: integer, description: How many services are not listed.}
        other_bytes: {type: integer, format: int64}

    ServiceCost:
      type: object
      required: [service, bytes, keys]
      properties:
        service: {type: string}
        bytes: {type: integer, format: int64}
        parts: {$ref: "#/components/schemas/CostParts"}
        gave_up: {type: array, items: {type: string}, description: What the model lacks of it. It would have taken more bytes.}
        keys: {type: array, items: {$ref: "#/components/schemas/KeyCost"}, description: Its five largest.}

    CostParts:
      description: What a service's bytes in a model hold.
      type: object
      required: [names, trees, attributes, profiles]
      properties:
        names: {type: integer, format: int64}
        trees: {type: integer, format: int64}
        attributes: {type: integer, format: int64}
        profiles: {type: integer, format: int64}

    KeyCost:
      type: object
      required: [key, bytes]
      properties:
        key: {type: string, description: "An attribute's key, or a family of keys such as `cart.item.{id}` or `http.request.header.*`."}
        bytes: {type: integer, format: int64}

    Dimensions:
      type: object
      required: [dimensions]
      properties:
        dimensions: {type: array, items: {type: string}}

    Edges:
      type: object
      allOf: [{$ref: "#/components/schemas/Coverage"}]
      required: [edges]
      properties:
        edges: {type: array, items: {$ref: "#/components/schemas/Edge"}}
        edges_without_calls: {type: array, items: {$ref: "#/components/schemas/Edge"}, description: "Rows that have spans at an end, though their calls count for another edge, another region or none."}
        without_exact_counts: {type: array, items: {$ref: "#/components/schemas/Mark"}, description: "The regions whose rows lack `sent` and `received`, as an earlier release summed some of the range."}

    Edge:
      description: The calls from one service to another. The spans are the callee's, or if it sends none, the caller's.
      type: object
      allOf: [{$ref: "#/components/schemas/Group"}, {$ref: "#/components/schemas/Spans"}]
      required: [region, caller, callee, calls, failed, caller_regions]
      properties:
        region: {type: string, description: The callee's.}
        caller: {type: string}
        callee: {type: string}
        caller_type: {type: string, enum: [topic, unseen], description: Absent for a service.}
        callee_type: {type: string, enum: [host, database, topic], description: Absent for a service.}
        calls: {type: integer, format: int64, description: "All calls, also those that never arrived."}
        failed: {type: integer, format: int64, description: The calls that failed on either side.}
        caller_regions: {type: object, additionalProperties: {$ref: "#/components/schemas/Origin"}}
        sent: {allOf: [{$ref: "#/components/schemas/End"}], description: The caller's client and producer spans in this region that name the callee.}
        received: {allOf: [{$ref: "#/components/schemas/End"}], description: The callee's spans in this region that the caller called.}
        polls: {allOf: [{$ref: "#/components/schemas/End"}], description: "The callee's `receive` spans for this topic, if it has any."}
        doubts: {type: array, items: {$ref: "#/components/schemas/Doubt"}, description: "Why `calls` or `failed` may be wrong, judged over all regions."}

    End:
      description: The spans at one end of an edge, counted exactly.
      type: object
      allOf: [{$ref: "#/components/schemas/Spans"}]
      properties:
        nested: {allOf: [{$ref: "#/components/schemas/Spans"}], description: The spans under another of this end. The other figures leave them out.}

    Doubt:
      description: A way in which an edge's exact counts do not bear out its number of calls.
      type: object
      required: [code, reason]
      properties:
        code: {type: string, description: One of those in docs/reference/marks.md.}
        reason: {type: string}

    Origin:
      description: An edge's calls from one region.
      type: object
      allOf: [{$ref: "#/components/schemas/Spans"}]
      properties:
        client: {allOf: [{$ref: "#/components/schemas/Spans"}], description: "The caller's own spans for this callee, whichever region answered them."}

    Profiles:
      type: object
      allOf: [{$ref: "#/components/schemas/Coverage"}]
      required: [profiles]
      properties:
        profiles: {type: array, items: {$ref: "#/components/schemas/ProfileTotal"}}

    ProfileTotal:
      type: object
      required: [region, service, type, profiles, samples, nanos]
      properties:
        region: {type: string}
        service: {type: string}
        type: {type: string}
        profiles: {type: integer, format: int64}
        samples: {type: integer, format: int64}
        nanos: {type: integer, format: int64}

    Range:
      description: The time from <= t < to.
      type: object
      required: [from, to]
      properties:
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}

    Shift:
      description: A measure that differs between two ranges by more than chance explains.
      type: object
      required: [measure, before, after]
      properties:
        measure: {type: string, enum: [errors, refused, rate, p50, p75, p90, p95, p99], description: "`errors` and `refused` are shares, `rate` is per second, and percentiles are in nanoseconds."}
        before: {type: number}
        after: {type: number}

    Changes:
      type: object
      required: [changes, judged, unknown]
      properties:
        changes: {type: array, items: {$ref: "#/components/schemas/Change"}, description: "Up to 100. Those that still last come first, and then the worst."}
        judged: {type: boolean, description: "There were enough windows to find a change, and with `service`, enough that have the selected spans. If not, an empty list means nothing."}
        unknown: {type: array, items: {type: string}, description: "The regions that delivered too little of the range, or whose latest windows are overdue. An empty list of changes says nothing of them."}
        comparison: {allOf: [{$ref: "#/components/schemas/Comparison"}], description: Only with `service`.}

    Change:
      type: object
      required: [service, served, start, base, shifts, regions, regional, unknown]
      properties:
        service: {type: string}
        operation: {type: string, description: It is there if the change shows only in this operation.}
        served: {type: boolean, description: "The figures are of the requests served, and not of all spans."}
        start: {type: string, format: date-time}
        roughly: {type: boolean, description: "Windows just before `start` were not read, so it began at some time after `base`."}
        end: {type: string, format: date-time, description: Absent while it lasts.}
        base: {allOf: [{$ref: "#/components/schemas/Range"}], description: A usual time before it.}
        cause: {allOf: [{$ref: "#/components/schemas/Value"}], description: "The value that explains it, if one does. A shift in errors is then of that value's spans."}
        new: {type: boolean, description: "It has failed since its first requests, so `base` has none of its spans, and `before` is 0."}
        latest: {type: boolean, description: "The shift in `rate` gives the traffic of its last windows, which is far from its mean."}
        without: {type: array, items: {type: string}, description: "The regions that the figures leave out, because they lack much of either range."}
        shifts: {type: array, items: {$ref: "#/components/schemas/Shift"}}
        regions: {type: array, items: {type: string}, description: The regions in which it shows. Empty if it shows only in all together.}
        region: {type: string, description: The region in which it is worst.}
        regional: {type: array, items: {type: string}, description: The measures in `shifts` whose figures are of `region` alone.}
        unknown: {type: array, items: {type: string}, description: The regions that have delivered too little to say whether they have it.}
        follows: {type: string, description: "Without `service`, the service whose change probably caused this one."}

    Value:
      type: object
      required: [key, value]
      properties:
        key: {type: string}
        value: {type: string}

    Comparison:
      description: What to pass to `causes` and to the routes under `compare/`.
      type: object
      required: [change, focus, base, regions, unknown]
      properties:
        change: {type: integer, nullable: true, description: The index of the change that it is about.}
        focus: {allOf: [{$ref: "#/components/schemas/Range"}], description: For `from` and `to`.}
        base: {allOf: [{$ref: "#/components/schemas/Range"}], nullable: true, description: For `base_from` and `base_to`. Null if there is nothing to compare with.}
        since: {type: string, format: date-time, description: When the change began.}
        regions: {type: array, items: {type: string}, description: "For `region`, if only a few regions changed."}
        unknown: {type: array, items: {type: string}, description: The regions that delivered too little of one of the ranges to be compared.}

    Causes:
      type: object
      required: [failing, slow, models, read]
      properties:
        failing: {type: array, items: {$ref: "#/components/schemas/Cause"}, description: "Up to 100, the likeliest first."}
        slow: {type: array, items: {$ref: "#/components/schemas/Cause"}, description: Likewise.}
        models: {type: integer, description: How many models the range has.}
        read: {type: integer, description: How many of them were read.}
        counted_only: {$ref: "#/components/schemas/CountedOnly"}

    CountedOnly:
      description: The windows of either range in which an overloaded region only counted some traces, which the figures lack.
      type: array
      items: {$ref: "#/components/schemas/Mark"}

    Cause:
      description: A value that failing or slow spans have more often than their operations explain.
      type: object
      allOf: [{$ref: "#/components/schemas/Value"}]
      required: [resource, symptom, standing, spans, share, errors, error_rate, usual_error_rate, evidence]
      properties:
        resource: {type: boolean, description: The key is of the resource.}
        symptom: {type: boolean, description: "The key restates the outcome, as a status code does. Symptoms rank last."}
        standing: {type: boolean, description: It stood out about as much in the baseline. Such values rank after new ones.}
        spans: {type: integer, format: int64}
        share: {type: number, description: Of all the spans compared.}
        errors: {type: integer, format: int64}
        error_rate: {type: number}
        usual_error_rate: {type: number, description: That of the other spans of the same operations.}
        new: {type: boolean, description: "It came after the baseline, and is compared with the time before it appeared."}
        estimated: {type: boolean, description: The share and the rates weight sampled spans by their sampling rate.}
        slowdown: {type: number, description: "In `slow`, how many times as long its spans took as others of their operations."}
        slow_share: {type: number, description: "If only some models found it slow, the share of its spans that are in those."}
        when_slow: {type: number, description: "The slowdown of those spans. `slowdown` then only orders the values."}
        p99_ns: {type: integer, format: int64, description: "In `slow`, to within 5%."}
        evidence: {type: number, description: Minus the logarithm of the odds that chance alone did this.}
        all_spans: {type: boolean, description: "Its figures are of all the service's spans, and not only of `role`."}

    Figures:
      type: object
      allOf: [{$ref: "#/components/schemas/Spans"}]
      required: [rate, error_share]
      properties:
        rate: {type: number, nullable: true, description: "Spans a second, over whole windows. Null if it cannot be known."}
        error_share: {type: number}
        short: {type: boolean, description: Some of the figures are of a region that has no whole window.}
        estimated: {type: boolean, description: All but the counts weight sampled spans by their sampling rate.}
        untimed: {type: number, description: The share of the spans that the percentiles leave out.}

    Table:
      type: object
      required: [rows, total, compared, without, short]
      properties:
        rows: {type: array, items: {$ref: "#/components/schemas/Row"}}
        total: {$ref: "#/components/schemas/Figures"}
        compared: {type: boolean, description: "A baseline was given, and has data."}
        without: {type: array, items: {type: string}, description: The regions of which no figure has anything.}
        short: {type: array, items: {type: string}, description: The regions whose windows are all incomplete.}
        counted_only: {$ref: "#/components/schemas/CountedOnly"}

    Row:
      type: object
      allOf: [{$ref: "#/components/schemas/Figures"}]
      required: [name]
      properties:
        name: {type: string, description: "The operation, region, service or value. It is empty for the spans without the key."}
        role: {type: string, description: "For an operation `served`, `made` or `inner`. For a call's other end `host`, `database`, `topic` or `unseen`. For a value `empty` or `unknown`."}
        from: {type: string, description: "The caller's region, if the calls cross a border."}
        to: {type: string, description: "The callee's region, likewise."}
        before: {allOf: [{$ref: "#/components/schemas/Figures"}], description: Those of the baseline.}
        shifts: {type: array, items: {$ref: "#/components/schemas/Shift"}}
        harmed: {type: number, description: "How many more spans failed, were refused or were slow than the baseline would give."}

    ValueTable:
      type: object
      allOf: [{$ref: "#/components/schemas/Table"}]
      required: [dimension, inexact]
      properties:
        dimension: {type: boolean, description: The key is a dimension. Only then are there percentiles.}
        inexact: {type: boolean, description: The models lack some of the attribute's counts.}
        omitted: {type: integer, description: How many values are past the 500 that are listed.}

    Trees:
      type: object
      required: [now, before, paths, spots, shapes, new, gone, without]
      properties:
        now: {$ref: "#/components/schemas/Census"}
        before: {allOf: [{$ref: "#/components/schemas/Census"}], nullable: true}
        paths: {type: array, items: {$ref: "#/components/schemas/Path"}, description: "All the trees merged, depth first."}
        spots: {type: array, items: {$ref: "#/components/schemas/Spot"}}
        shapes: {type: array, items: {$ref: "#/components/schemas/Shape"}, description: "The frequent ones, and those that are new, gone or changed in share."}
        new: {type: integer, description: How many shapes are new.}
        gone: {type: integer, description: How many shapes are gone.}
        only: {type: array, items: {type: string}, description: "The regions that were read, if there were too many to read all."}
        late: {type: array, items: {type: string}, description: "The callees that one range's trees lack more often, because their spans came late."}
        omitted_services: {type: integer, description: How many totals of services `spots` leaves out.}
        omitted_operations: {type: integer, description: How many operations it leaves out.}
        omitted_entries: {type: integer, description: How many paths at the top `paths` leaves out.}
        counted_only: {$ref: "#/components/schemas/CountedOnly"}
        without: {type: array, items: {type: string}, description: The regions of which no figure has anything.}

    Census:
      description: What the figures of one range rest on.
      type: object
      required: [trees, distinct, models, read, dealt, mean_ns, estimated]
      properties:
        trees: {type: integer, format: int64}
        distinct: {type: integer, description: How many shapes they have.}
        models: {type: integer, description: How many models the range has.}
        read: {type: integer, description: How many of them were read.}
        dealt: {type: integer, description: How many trees were regenerated to find their critical paths.}
        mean_ns: {type: number}
        estimated: {type: boolean, description: All but `trees` weight sampled trees by their sampling rate.}

    Novelty:
      type: object
      properties:
        new: {type: boolean, description: The baseline does not have it.}
        gone: {type: boolean, description: Only the baseline has it.}
        unsampled: {type: boolean, description: The part of the baseline that was read does not have it.}

    Path:
      description: A line of a call tree.
      type: object
      allOf: [{$ref: "#/components/schemas/Novelty"}]
      required: [depth, service, operation, now]
      properties:
        depth: {type: integer}
        service: {type: string}
        operation: {type: string}
        now: {$ref: "#/components/schemas/Timing"}
        before: {$ref: "#/components/schemas/Timing"}
        shifts: {type: array, items: {$ref: "#/components/schemas/Shift"}, description: Here `rate` is the calls for each span of the parent.}
        omitted: {type: integer, description: How many children were too small to list.}

    Timing:
      type: object
      required: [count, errors, calls, timed, own_ns, critical_ns]
      properties:
        count: {type: integer, format: int64}
        errors: {type: integer, format: int64}
        calls: {type: number, description: For each span of the parent.}
        p50_ns: {type: integer, format: int64}
        p99_ns: {type: integer, format: int64}
        timed: {type: boolean, description: "If false, no such tree was regenerated, so its times are not known and it has no percentiles."}
        own_ns: {type: number, description: "Its own time on the critical path, for each tree."}
        critical_ns: {type: number, description: "The same, with all that is below it."}

    Spot:
      description: An operation's own time on the critical path, for each tree, wherever it is called.
      type: object
      required: [service, operation, now_ns, before_ns]
      properties:
        service: {type: string}
        operation: {type: string}
        waiting: {type: boolean, description: "It is a call, and this is the time that no span of the callee covers."}
        now_ns: {type: number}
        before_ns: {type: number}
        grew: {type: boolean, description: It grew by more than chance explains.}

    Shape:
      type: object
      allOf: [{$ref: "#/components/schemas/Novelty"}]
      required: [id, spans, trees, share, share_before, paths]
      properties:
        id: {type: string}
        spans: {type: integer, format: int64, description: In one tree.}
        trees: {type: integer, format: int64, description: "Those of the baseline, if it is gone."}
        share: {type: number}
        share_before: {type: number}
        paths: {type: array, items: {$ref: "#/components/schemas/Path"}}

    ProfileComparison:
      type: object
      required: [type, root, functions, hot, cores, cores_before, versions, operation, operations, without, caveats, coarsened]
      properties:
        type: {type: string}
        root: {$ref: "#/components/schemas/Frame"}
        functions: {type: array, items: {$ref: "#/components/schemas/Function"}, description: "Those with the most time, or whose time changed most, come first."}
        hot: {allOf: [{$ref: "#/components/schemas/Function"}], nullable: true, description: "The function whose time clearly grew, if any."}
        cores: {type: number, description: The mean over the whole windows in which the version ran.}
        cores_before: {type: number}
        versions: {type: array, items: {type: string}}
        operation: {type: string, description: "The one that was asked for, unless the service's samples name none."}
        operations: {type: array, items: {type: string}}
        without: {type: array, items: {type: string}, description: The regions of which no figure has anything.}
        caveats: {type: array, items: {type: string}, description: What the profile lacks.}
        coarsened: {type: boolean, description: "Some windows gave up stacks or names, so functions or versions may be missing."}
        deeper: {type: boolean, description: Some stacks were cut at 500 frames.}

    Frame:
      description: A node of a flame graph. Frames under 0.03% of the time are left out.
      type: object
      required: [name, value, before]
      properties:
        name: {type: string}
        value: {type: integer, format: int64, description: Nanoseconds.}
        before: {type: integer, format: int64, description: Nanoseconds in the baseline.}
        children: {type: array, items: {$ref: "#/components/schemas/Frame"}}

    Function:
      description: One function's shares of the time.
      type: object
      required: [name, self, total, self_before, total_before]
      properties:
        name: {type: string}
        self: {type: number}
        total: {type: number}
        self_before: {type: number}
        total_before: {type: number}

    RealTraces:
      type: object
      required: [traces, notes]
      properties:
        traces: {type: array, items: {$ref: "#/components/schemas/TraceSummary"}}
        notes: {type: array, items: {type: string}, description: Why traces may be missing.}

    TraceSummary:
      type: object
      required: [trace_id, kinds, service, operation, start, duration_ns, spans, errors, regions, partial, notes]
      properties:
        trace_id: {type: string}
        kinds: {type: array, items: {type: string, enum: [sample, recalled, error, slow, shape, exemplar]}, description: The reasons for which the center keeps it.}
        service: {type: string, description: "The root's, or else the earliest span's."}
        operation: {type: string}
        start: {type: string, format: date-time}
        duration_ns: {type: integer, format: int64}
        spans: {type: integer}
        errors: {type: integer}
        regions: {type: array, items: {type: string}}
        partial: {type: boolean, description: Spans are known to be missing.}
        complete_through: {type: string, format: date-time, description: It has every span that was acknowledged until then.}
        notes: {type: array, items: {type: string}, nullable: true, description: Why spans may be missing.}

    RealTrace:
      type: object
      allOf: [{$ref: "#/components/schemas/TraceSummary"}]
      required: [parts]
      properties:
        parts: {type: array, items: {$ref: "#/components/schemas/TracePart"}}

    TracePart:
      type: object
      required: [region, otlp]
      properties:
        region: {type: string}
        otlp: {type: object, description: "The region's spans, as OTLP/JSON."}

    Search:
      type: object
      required: [traces, regions, done, complete, notes]
      properties:
        traces: {type: array, items: {$ref: "#/components/schemas/Match"}, description: Newest first.}
        regions: {type: array, items: {$ref: "#/components/schemas/SearchedRegion"}}
        done: {type: boolean, description: "In a stream, this is the last line."}
        complete: {type: boolean, description: Every span of the range was looked at. Only then does an empty list mean that there is no such span.}
        notes: {type: array, items: {type: string}, description: "Why it is not complete, unless that is only the limit."}

    Match:
      type: object
      allOf: [{$ref: "#/components/schemas/TraceSummary"}]
      required: [matches, matched]
      properties:
        fetching: {type: boolean, description: "In a stream, only one of its spans is known so far."}
        matches: {type: integer, description: How many of its spans match.}
        matched: {type: array, items: {$ref: "#/components/schemas/MatchedSpan"}, nullable: true, description: The first three of them.}

    MatchedSpan:
      type: object
      required: [span_id, service, operation, start, duration_ns]
      properties:
        span_id: {type: string}
        service: {type: string}
        operation: {type: string}
        start: {type: string, format: date-time}
        duration_ns: {type: integer, format: int64}

    SearchedRegion:
      description: What a search covered in one region. Its times are those at which spans arrived.
      type: object
      required: [region, state, gaps]
      properties:
        region: {type: string}
        state: {type: string, enum: [searching, finished, limit, budget, unreachable]}
        held_from: {type: string, format: date-time, description: How far back the shortest of its rings reaches.}
        searched_from: {type: string, format: date-time}
        searched_to: {type: string, format: date-time}
        gaps: {type: array, items: {$ref: "#/components/schemas/SearchGap"}}
        dropped_keys: {type: array, items: {type: string}, description: The keys of the query that the region drops.}

    SearchGap:
      description: A time of which some spans could not be searched. An absent end is no bound.
      type: object
      required: [why]
      properties:
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        why: {type: string}
