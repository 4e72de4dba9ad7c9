// A service's operations, regions, callers or callees, each beside its baseline.
import type { Row, Stats } from "../answers";
import { useApi, type Answer } from "../api";
import { errorRate } from "../format";
import { param } from "../url";
import { within, type Comparison } from "./subject";

export interface Compared extends Row {
  /** Undefined if there is no baseline, or it has no spans at all. */
  before?: Stats;
}

const none: Stats = { count: 0, errors: 0, rate: 0, p50_ns: 0, p99_ns: 0, mean_ns: 0 };

export function useBreakdown(c: Comparison, by: string, once = false): Answer<Compared[]> {
  const rest = { kind: param("kind"), by };
  const now = useApi("breakdown", { ...within(c, c.focus), ...rest }, once);
  const before = useApi("breakdown", c.base && { ...within(c, c.base), ...rest }, once);
  const state = {
    loading: now.loading || before.loading,
    outdated: now.outdated || before.outdated,
    error: now.error ?? before.error,
  };
  if (!now.data || !before.data?.rows.length) return { ...state, data: now.data?.rows };
  const old = new Map(before.data.rows.map((r) => [r.name, r]));
  const present = new Set(now.data.rows.map((r) => r.name));
  const gone = before.data.rows.filter((r) => !present.has(r.name)).map(({ name, peer }) => ({ ...none, name, peer }));
  return { ...state, data: [...now.data.rows, ...gone].map((r) => ({ ...r, before: old.get(r.name) ?? none })) };
}

/** The errors, and the nanoseconds, beyond what the baseline's rate and mean would give. */
export function added(r: Compared) {
  const before = r.before ?? none;
  return { errors: r.errors - r.count * errorRate(before), time: r.count * (r.mean_ns - before.mean_ns) };
}

/** Sorts by the share of all errors and of all time that each added. With no baseline, the busiest comes first. */
export function byImpact(rows: Compared[]): Compared[] {
  const errors = rows.reduce((sum, r) => sum + r.errors, 0) + 20; // a few errors are no story
  const time = rows.reduce((sum, r) => sum + r.count * r.mean_ns, 1);
  const impact = (r: Compared) =>
    r.before ? Math.max(added(r).errors, 0) / errors + Math.max(added(r).time, 0) / time : r.count;
  return rows.toSorted((a, b) => impact(b) - impact(a) || b.count - a.count);
}
