// What the routes of internal/center/webui answer.

/** RFC 3339. */
export type Time = string;

export interface Region {
  name: string;
  window_ns: number;
  first?: Time;
  next?: Time;
  conflicts?: Time[];
  heartbeat: {
    at: Time;
    status: {
      spool_bytes: number;
      spool_limit_bytes: number;
      spool_windows: number;
      link_bits_per_second: number;
      link_used_bits_per_second: number;
      size: number;
      nodes: { name: string; up: boolean }[] | null;
      detail?: { pushback?: string; real_traces?: { recall_seconds: number; sample_one_in: number } };
    };
  } | null;
}

export interface Status {
  now: Time;
  regions: Region[];
}

export type Mark = "applied" | "pending" | "lost" | "expired" | "incomplete" | "coarsened" | "sums-only" | "bad-clock";

export interface Cell {
  start: Time;
  end: Time;
  marks: Partial<Record<Mark, number>>;
  spans: number;
  model_bytes: number;
}

export interface Note {
  mark: Mark;
  start: Time;
  end: Time;
  reason: string;
}

export interface Strip {
  region: string;
  cells: Cell[];
  notes: Note[];
}

export interface Stats {
  count: number;
  errors: number;
  rate: number;
  p50_ns: number;
  p99_ns: number;
  mean_ns: number;
  coarsened?: boolean;
  error?: number;
  may_be_low?: boolean;
}

export interface Row extends Stats {
  name: string;
  /** A database or the like, which sends no spans. */
  peer?: boolean;
}

export interface TraceSummary {
  id: string;
  real: boolean;
  kept?: string[];
  service: string;
  operation: string;
  start: Time;
  duration_ns: number;
  span_count: number;
  errors: number;
  regions: string[];
  partial: boolean;
  fragments: number;
  coarsened: boolean;
}

export type Detail = [key: string, value: string];

export interface Span {
  id: string;
  depth: number;
  service: string;
  operation: string;
  region: string;
  kind: string;
  scope?: string;
  start_ns: number;
  duration_ns: number;
  critical_ns: number;
  failed?: boolean;
  orphan?: boolean;
  message?: string;
  resource: number;
  attributes: Detail[];
  events?: { name: string; at_ns: number; attributes: Detail[] }[];
  links?: string[];
}

export interface Trace extends TraceSummary {
  spans: Span[];
  resources: Detail[][];
  notes?: string[];
}

export interface Shift {
  measure: "errors" | "p50" | "p90" | "p99" | "rate";
  before: number;
  after: number;
}

export interface Change {
  /** The region that shifts is about. Without one, it is about all. */
  region?: string;
  regions: string[];
  shifts: Shift[];
  /** Whether shifts is about the requests served, and not all spans. */
  served: boolean;
}

export interface Curve {
  region: string;
  rate: (number | null)[];
  errors: (number | null)[];
  p50: (number | null)[];
  p99: (number | null)[];
  partial: boolean[];
}

export interface Series {
  from: number;
  step: number;
  total: Curve;
  regions: Curve[];
  heat: { edges_ns: number[]; counts: number[][] };
  onset: (Change & { start: Time; end?: Time }) | null;
}

export interface Timing {
  count: number;
  errors: number;
  calls: number;
  p50_ns: number;
  p99_ns: number;
  timed: boolean;
  own_ns: number;
  critical_ns: number;
}

export interface Path {
  depth: number;
  service: string;
  operation: string;
  now: Timing;
  before?: Timing;
  omitted?: number;
}

export interface Census {
  trees: number;
  distinct: number;
  read: number;
  models: number;
  dealt: number;
  mean_ns: number;
}

export interface Shape {
  id: string;
  spans: number;
  trees: number;
  share: number;
  share_before: number;
  new: boolean;
  paths: Path[];
}

/** Without an operation, it is a whole service. */
export interface Spot {
  service: string;
  operation: string;
  now_ns: number;
  before_ns: number;
}

export interface CallTrees {
  now: Census;
  before: Census | null;
  paths: Path[];
  spots: Spot[];
  shapes: Shape[];
}

export interface Finding {
  key: string;
  value: string;
  resource: boolean;
  symptom: boolean;
  standing: boolean;
  spans: number;
  share: number;
  errors: number;
  error_rate: number;
  usual_error_rate: number;
  slowdown?: number;
  p99_ns?: number;
  evidence: number;
}

export interface Frame {
  name: string;
  value: number;
  before: number;
  children?: Frame[];
}

export interface FunctionTime {
  name: string;
  self: number;
  total: number;
  self_before: number;
  total_before: number;
}

export interface Profile {
  type: string;
  /** How long each range has data for. */
  seconds: number;
  seconds_before: number;
  root: Frame;
  functions: FunctionTime[];
  versions: string[];
}

export interface Answers {
  changes: {
    changes: (Change & { service: string })[];
    before?: { from: Time; to: Time };
    after?: { from: Time; to: Time };
  };
  series: Series;
  breakdown: { rows: Row[]; total: Stats };
  trees: CallTrees;
  attributes: { failing: Finding[]; slow: Finding[]; read: number; models: number };
  profile: Profile;
  real: { traces: TraceSummary[]; notes: string[] };
  status: Status;
  windows: { strips: Strip[] };
  services: { rows: Row[] };
  traces: { traces: TraceSummary[] };
  trace: Trace;
}
