// The range and regions that all pages share, and how fresh each region is.
import { createContext } from "preact";
import { useContext } from "preact/hooks";
import type { Region, Status } from "./answers";
import { seconds } from "./format";
import { param, params } from "./url";

/** In Unix seconds. */
export interface Range {
  from: number;
  to: number;
}

export interface View extends Range {
  /** The selected regions, as of the last poll. */
  regions: Region[];
  /** The center's time, as of the last poll. */
  now: number;
  /** Seconds since that poll. */
  silence: number;
  /** The longest window, in seconds. */
  window: number;
  /** How far back the range reaches from now, such as "1h". It is empty if the range is fixed. */
  last: string;
  /** Names the moment as of which the page is shown. An answer is kept under it, so none is older than the page says. */
  stamp: string;
  /** The stamp that the page had when it was opened or refreshed. */
  opened: string;
  /** Changes when a region that is behind delivers more of the range, and when a fixed range has filled. */
  backlog: string;
  /** How often the operator has asked for that. */
  refreshes: number;
}

export const presets = ["5m", "15m", "30m", "1h", "3h", "6h", "24h", "7d"];

/** Reads a length such as "15m" as seconds, or NaN. */
export function length(text: string): number {
  const [, n, unit = ""] = /^([1-9]\d{0,3})([smhd])$/.exec(text) ?? [];
  return Number(n) * ({ s: 1, m: 60, h: 3600, d: 86400 }[unit] ?? NaN);
}

/** Reads Unix seconds or RFC 3339, or returns NaN. */
export function time(text: string): number {
  const t = /^\d+(\.\d+)?$/.test(text) ? Number(text) : /^\d{4}-/.test(text) ? seconds(text) : NaN;
  return t >= 0 && t < 7e9 ? t : NaN;
}

export const chosenRegions = () => param("region").split(",").filter(Boolean);

/** The moment as of which a page is shown. */
export interface Anchor extends Pick<View, "stamp" | "opened" | "refreshes"> {
  status: Status;
}

/** Reads the URL. A relative range ends at the anchor's time, which moves only when the page is refreshed. */
export function viewOf(status: Status, { status: anchor, stamp, opened, refreshes }: Anchor): View {
  const chosen = chosenRegions();
  const regions = status.regions.filter((r) => chosen.length === 0 || chosen.includes(r.name));
  const window = Math.max(0, ...regions.map((r) => r.window_ns / 1e9)) || 60;
  const common = {
    regions,
    window,
    silence: 0,
    now: seconds(status.now),
    refreshes,
    stamp,
    opened,
  };
  const end = Math.ceil(seconds(anchor.now) / window) * window;
  const [from, to] = [time(param("from")), param("to") ? time(param("to")) : end];
  if (from < to) {
    const range = { from: Math.floor(from / window) * window, to: Math.ceil(to / window) * window };
    return { ...common, ...range, last: "", backlog: progress(anchor, range.to) };
  }
  const last = length(param("last")) ? param("last") : (presets.find((p) => length(p) >= 60 * window) ?? "24h");
  return {
    ...common,
    last,
    backlog: backlog(anchor, end),
    from: Math.max(0, end - Math.ceil(length(last) / window) * window),
    to: end,
  };
}

/** Says what is wrong with the URL's range, if viewOf could not use it. */
export function rangeProblem(view: View): string {
  if (view.last && (param("from") || param("to"))) {
    return "The link's range is not valid: from must come before to, in Unix seconds or RFC 3339.";
  }
  return view.last && param("last") && param("last") !== view.last ? "The link's range is not a length like 15m." : "";
}

/** Changes whenever a region delivers. */
export const deliveries = (status: Status) => status.regions.map((r) => r.next).join();

/** The names of the regions that are late, or well behind the newest, as one is just after its link has healed. */
export function lagging({ regions, now }: Status): Set<string> {
  const newest = Math.max(...regions.map((r) => (r.next ? seconds(r.next) : 0)));
  const behind = (r: Region) => !!r.next && newest - seconds(r.next) > r.window_ns / 1e9 + patience;
  return new Set(regions.filter((r) => freshness(r, seconds(now)).late || behind(r)).map((r) => r.name));
}

/** How far each region has come that lags, and has not delivered up to a time. */
function backlog(status: Status, to: number): string {
  const late = lagging(status);
  return status.regions.map((r) => (r.next && seconds(r.next) < to && late.has(r.name) ? r.next : "")).join();
}

/** The same for a fixed range, and whether all of it has come. */
export const progress = (status: Status, to: number) =>
  `${backlog(status, to)} ${status.regions.every((r) => !r.next || seconds(r.next) >= to || freshness(r, seconds(status.now)).late)}`;

export const ViewContext = createContext<View | undefined>(undefined);

export const useView = () => useContext(ViewContext)!;

/** The parameters that every route takes. */
export const scope = ({ from, to }: Range) => ({ from, to, region: param("region"), where: params("where") });

/** The same, for the page's service and operation. */
export const subject = (range: Range) => ({
  ...scope(range),
  service: param("service"),
  operation: param("operation"),
});

/** Seconds that a window may take to arrive after the next one has ended: the grace, the seal and the link. */
const delivery = 75;
/** Seconds without a heartbeat after which a link counts as silent. */
const patience = 20;

/** Whether the window that starts at a time should have been delivered by another. */
export const overdue = (start: number, now: number, window: number) => now - start > window + delivery;

export function freshness(region: Region, now: number) {
  const age = region.next ? now - seconds(region.next) : Infinity;
  const silence = region.heartbeat ? now - seconds(region.heartbeat.at) : Infinity;
  const silent = silence > patience;
  return { age, silence, silent, late: silent || age > region.window_ns / 1e9 + delivery };
}
