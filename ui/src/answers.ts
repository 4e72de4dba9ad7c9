// What the routes of internal/center/analysis and internal/center/webui answer.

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
  /** Of each of its windows. */
  reason: string;
  windows: number;
}

export interface Strip {
  region: string;
  cells: Cell[];
  notes: Note[];
}

export interface Stats {
  count: number;
  errors: number;
  /** Null if no window is complete, and the others have no spans. */
  rate: number | null;
  /** Whether some of its counts and rate are of a region with no complete window. */
  short?: boolean;
  error_share: number;
  /** These are absent if no durations are known. */
  p50_ns?: number;
  p99_ns?: number;
  /** The share of its spans that the percentiles leave out. */
  untimed?: number;
  /** Whether all but the counts are weighted by sampling rates. */
  estimated?: boolean;
  coarsened?: boolean;
  error?: number;
  may_be_low?: boolean;
}

export interface Row extends Stats {
  name: string;
  /** Of spans: served, made, inner or all. Of calls: what the other end is, if it is no service. Of values: empty or unknown. */
  role?: string;
  /** The regions of a call that crosses a border. */
  from?: string;
  to?: string;
  before?: Stats;
  shifts?: Shift[];
  /** How many more spans failed or were slow than the baseline would give. */
  harmed?: number;
}

/** The regions that an answer does not have in full. */
export interface Lacks {
  /** No figure has anything of these. */
  without: string[];
  /** Every figure has what these delivered, but all their windows are incomplete. */
  short?: string[];
}

export interface Rows extends Lacks {
  rows: Row[];
  total: Stats;
  compared: boolean;
}

/** The spans at one end of an edge. */
export interface End extends Pick<Stats, "count" | "errors" | "p99_ns" | "coarsened"> {
  estimate?: End;
  nested?: End;
}

/** An edge of the service graph, in one region. */
export interface Edge {
  caller: string;
  callee: string;
  caller_type?: string;
  callee_type?: string;
  calls: number;
  failed: number;
  sent?: End;
  received?: End;
  polls?: End;
  doubts?: { code: string; reason: string }[];
}

export interface Edges {
  edges: Edge[];
  edges_without_calls?: Edge[];
  without_exact_counts?: { region: string }[];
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
  /** Whether it lacks a value that the page asks for, of a dimension or an attribute. */
  filtered?: boolean;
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
  /** Up to when a real trace has every span that was acknowledged. */
  complete_through?: Time;
}

export type Measure = "errors" | "refused" | "rate" | `p${number}`;

export interface Shift {
  measure: Measure;
  before: number;
  after: number;
}

export interface Change {
  service: string;
  /** If it shows only there. */
  operation?: string;
  /** The value that explains it, if one does. A shift in errors is then that value's. */
  cause?: { key: string; value: string };
  /** Whether it has failed since its first requests. Its shifts then have no figure from before. */
  new?: boolean;
  start: Time;
  /** Whether it may have begun well before start. */
  roughly?: boolean;
  end?: Time;
  /** A usual time before it. */
  base: { from: Time; to: Time };
  /** The regions that delivered too little to say. */
  unknown: string[];
  /** The region in which it is worst. */
  region?: string;
  /** The measures of shifts whose figures are of that region alone. The others are those of the page's tables. */
  regional: Measure[];
  /** The regions that those others leave out, as the tables do. */
  without?: string[];
  /** Whether its traffic is that of its last windows, which is far from its mean. */
  latest?: boolean;
  /** The service whose change probably caused this one. Only the overview says. */
  follows?: string;
  regions: string[];
  shifts: Shift[];
  /** Whether shifts is about the requests served, and not all spans. */
  served: boolean;
}

/** The two ranges, and the regions, that a service's pages compare. */
export interface Compared {
  /** The index of the change that they are about. */
  change: number | null;
  focus: { from: Time; to: Time };
  base: { from: Time; to: Time } | null;
  since?: Time;
  regions: string[];
  /** The regions that delivered too little of one of the two ranges. */
  unknown: string[];
}

export interface Curve {
  /** Of a region or a value. */
  name: string;
  /** As in a value's row. */
  role?: string;
  rate: (number | null)[];
  errors: (number | null)[];
  p50: (number | null)[];
  p99: (number | null)[];
  partial: boolean[];
}

export interface Grid {
  from: number;
  step: number;
  steps: number;
}

export interface Curves extends Grid {
  total: Curve;
  regions: Curve[];
}

export interface Series extends Curves {
  role: string;
  estimated: boolean;
  /** The rate and the error rate for every 5 s. With flat, an earlier release's windows are spread evenly. */
  timeline?: Curves & { flat: boolean };
  heat: { edges_ns: number[]; counts: number[][] };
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

/** Says that a call or a shape is in only one of two ranges. */
export interface Novelty {
  new?: boolean;
  gone?: boolean;
  /** The baseline's sample lacks it, but not all of the baseline was read. */
  unsampled?: boolean;
}

export interface Path extends Novelty {
  depth: number;
  service: string;
  operation: string;
  now: Timing;
  before?: Timing;
  shifts?: Shift[];
  omitted?: number;
}

export interface Census {
  trees: number;
  distinct: number;
  read: number;
  models: number;
  dealt: number;
  mean_ns: number;
  /** Whether all but trees is weighted by sampling rates. */
  estimated: boolean;
}

export interface Shape extends Novelty {
  id: string;
  spans: number;
  trees: number;
  share: number;
  share_before: number;
  paths: Path[];
}

/** Without an operation, it is a whole service. */
export interface Spot {
  service: string;
  operation: string;
  now_ns: number;
  before_ns: number;
  /** Whether the time is in calls to something that sends no spans. */
  waiting?: boolean;
  /** Whether its spans got slower or more frequent, beyond chance. */
  grew?: boolean;
}

export interface CallTrees {
  now: Census;
  before: Census | null;
  paths: Path[];
  spots: Spot[];
  /** How many spots, and how many trees' entries, took too little time to list. */
  omitted_services?: number;
  omitted_operations?: number;
  omitted_entries?: number;
  shapes: Shape[];
  /** How many shapes are new, and gone. Only the most frequent are among shapes. */
  new: number;
  gone: number;
  /** The regions that were read, if not all were. */
  only?: string[];
  /** The callees that the trees of one range lack more often, since their spans came late. */
  late?: string[];
  without: string[];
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
  /** Of the other spans of the same operations, or if it is new, of the time before it appeared. */
  usual_error_rate: number;
  /** Whether the value came after the baseline, and is compared with that. */
  new?: boolean;
  /** Whether its share and rates are weighted by sampling rates. */
  estimated?: boolean;
  /** Whether its figures are of all spans, and not only of the page's role. */
  all_spans?: boolean;
  slowdown?: number;
  /** If only some models found it slow: the share of its spans in those, and their slowdown. */
  slow_share?: number;
  when_slow?: number;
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
  /** Zero if it cannot be told. */
  cores: number;
  cores_before: number;
  hot: FunctionTime | null;
  coarsened: boolean;
  without: string[];
  root: Frame;
  functions: FunctionTime[];
  versions: string[];
  /** Empty if the whole service is shown, as when its samples name no operation. */
  operation: string;
  operations: string[];
  caveats: string[];
  /** Whether some stacks are deeper than root goes. */
  deeper?: boolean;
}

/** A figure is null where it is not known. */
export type LiveCurve = Pick<Curve, "name" | "rate" | "errors" | "p50" | "p99">;

export interface LiveCharts {
  from: number;
  step: number;
  total: LiveCurve;
  regions: LiveCurve[];
  /** The regions whose counts are missing, or may be too low. */
  lacking: string[];
}

export interface Failure {
  service: string;
  regions: string[];
  start: Time;
  since: Pick<Stats, "count" | "errors">;
  before: Pick<Stats, "count" | "errors">;
}

/** The services that take most of a region's bytes. */
export interface Costs {
  region: string;
  bytes: number;
  services: ServiceCost[];
  other_services: number;
  other_bytes: number;
  unknown?: string;
}

export interface ServiceCost {
  service: string;
  bytes: number;
  parts?: Record<"names" | "trees" | "attributes" | "profiles", number>;
  keys: { key: string; bytes: number }[];
  gave_up?: string[];
}

export interface Answers {
  model_costs: { regions: (Costs & { start?: Time; end?: Time; link_bytes: number })[] };
  intake_costs: {
    from: Time;
    to: Time;
    regions: (Costs & { requests: number; requests_read: number; gaps: { why: string }[] })[];
  };
  live: LiveCharts | null;
  failing: { failing: Failure[]; omitted: number; unknown: string[]; judged: boolean };
  changes: { changes: Change[]; judged: boolean; unknown: string[]; comparison?: Compared };
  keys: {
    dimensions: { key: string; values: { value: string; spans: number }[]; omitted?: number }[];
    attributes: string[];
    sampled: boolean;
  };
  series: Series;
  breakdown: Rows;
  edges: Edges;
  values: Grid & Rows & { curves: Curve[]; dimension: boolean; inexact?: boolean; omitted?: number };
  trees: CallTrees;
  attributes: { failing: Finding[]; slow: Finding[]; read: number; models: number };
  profile: Profile;
  real: { traces: TraceSummary[]; notes: string[] };
  status: Status;
  /** Its status is of the same moment as its windows. */
  windows: Status & {
    bad_clocks: { service: string }[];
    strips: Strip[];
    /** The steps to which the range is widened, for sums and for profiles and values. */
    widened?: { sums?: string; details?: string };
    calls: { region: string; start: Time; end: Time; reason?: string }[];
  };
  services: Lacks & { rows: Row[] } & { earlier: string[] };
  traces: { traces: TraceSummary[]; notes: string[] };
  trace: Trace;
}
