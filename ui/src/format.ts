// Numbers and times as operators read them. Times are Unix seconds.
import type { Stats, Time } from "./answers";

export const seconds = (t: Time) => Date.parse(t) / 1000;

const digits = (n: number) => (Math.abs(n) >= 100 ? n.toFixed(0) : String(Number(n.toPrecision(3))));

function scaled(n: number, units: string[]): string {
  let i = 0;
  for (; Math.abs(n) >= 999.5 && i < units.length - 1; i++) n /= 1000;
  return digits(n) + units[i];
}

export const amount = (n: number) => scaled(n, ["", "k", "M", "G", "T"]);
export const whole = (n: number) => Math.round(n).toLocaleString("en-US");
export const bytes = (n: number) => scaled(n, [" B", " kB", " MB", " GB", " TB"]);
export const bits = (n: number) => scaled(n, [" bit/s", " kbit/s", " Mbit/s", " Gbit/s"]);
export const rate = (n: number) => `${amount(n)}/s`;
export const plural = (n: number, noun: string) => `${whole(n)} ${noun}${n === 1 ? "" : "s"}`;

/** Lists some names, or counts them if they are many. */
export const few = (names: string[], noun = "region") =>
  names.length > 4 ? plural(names.length, noun) : names.join(", ");

/** An attribute's value. One that is empty, or only spaces, would show as nothing. */
export const valueText = (value: string) => (value === "" ? "(empty)" : value.trim() ? value : JSON.stringify(value));

export function signed(n: number, show: (n: number) => string): string {
  const size = show(Math.abs(n));
  return n === 0 || size.startsWith("<") ? show(0) : (n < 0 ? "−" : "+") + size;
}

export function duration(ns: number): string {
  if (ns === 0) return "0";
  return Math.abs(ns) >= 120e9 ? `${digits(ns / 60e9)} min` : scaled(ns, [" ns", " µs", " ms", " s"]);
}

export function percent(share: number): string {
  if (share > 0 && share < 0.0001) return "<0.01%";
  const p = 100 * share;
  return `${Number(p.toFixed(p < 1 ? 2 : 1))}%`;
}

export const errorRate = (s: Pick<Stats, "count" | "errors">) => (s.count ? s.errors / s.count : 0);

/** Reads a duration such as "1.5 s" as nanoseconds, or NaN. */
export function nanoseconds(text: string): number {
  const units: Record<string, number> = { ns: 1, us: 1e3, µs: 1e3, ms: 1e6, s: 1e9, m: 60e9, min: 60e9, h: 3600e9 };
  const parts = [...text.matchAll(/([\d.]+)\s*([a-zµ]+)/g)];
  return parts.length ? parts.reduce((ns, [, n, unit]) => ns + Number(n) * (units[unit!] ?? NaN), 0) : NaN;
}

/** A length of time in seconds, roughly. */
export function age(s: number): string {
  if (s < 180) return `${Math.max(0, Math.round(s))} s`;
  if (s < 7200) return `${Math.round(s / 60)} min`;
  return s < 172800 ? `${Number((s / 3600).toFixed(1))} h` : `${Number((s / 86400).toFixed(1))} d`;
}

export const utc = () => localStorage.getItem("zone") !== "local";

/** What to add to a time so that UTC shows the chosen zone's clock. */
export const zoneOffset = (t: number) => (utc() ? 0 : -60 * new Date(t * 1000).getTimezoneOffset());

export const dateTime = (t: number) =>
  new Date((t + zoneOffset(t)) * 1000).toISOString().slice(0, 19).replace("T", " ");

/** A time, with its date unless that is today. */
export function clock(t: number): string {
  const text = dateTime(t);
  return text.slice(0, 10) === dateTime(Date.now() / 1000).slice(0, 10) ? text.slice(11) : text;
}

export function period({ from, to }: { from: number; to: number }): string {
  const sameDay = dateTime(from).slice(0, 10) === dateTime(to).slice(0, 10);
  return `${clock(from)}–${sameDay ? dateTime(to).slice(11) : dateTime(to)}`;
}

/** 32 bits of FNV-1a. */
export function hash(text: string): number {
  let h = 0;
  for (let i = 0; i < text.length; i++) h = Math.imul(h ^ text.charCodeAt(i), 0x01000193);
  return h >>> 0;
}

/** A hue that is the same for a name on every page. It is never red, which means failure. */
export const hue = (name: string) => 35 + ((hash(name) >>> 8) % 270);
