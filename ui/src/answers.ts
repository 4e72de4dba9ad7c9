// What the routes of internal/webui answer.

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
      detail?: { pushback?: string; copies?: number };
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
}

export interface TraceSummary {
  id: string;
  real: boolean;
  service: string;
  operation: string;
  start: Time;
  duration_ns: number;
  span_count: number;
  errors: number;
  regions: string[];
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
}

export interface Answers {
  status: Status;
  windows: { strips: Strip[] };
  services: { rows: Row[] };
  traces: { traces: TraceSummary[] };
  trace: Trace;
}
