// Trace ids in pasted text, such as a log line, a header or a URL.

const hex = "[0-9a-f]";
/** These forms are ids wherever they stand: X-Ray's, 128 bits, a UUID and 64 bits. */
const sure = [`1-${hex}{8}-${hex}{24}`, `${hex}{32}`, `${hex}{8}(?:-${hex}{4}){3}-${hex}{12}`, `${hex}{16}`].join("|");
/** These count only alone, or where the text calls them a trace's: base64, an id without its leading zeros, and a decimal one. */
const doubtful = [`[\\w+/]{22}==`, `${hex}{13,31}`, "\\d{33,39}"].join("|");
const anyID = new RegExp(`(?<!${hex})(?:(${sure})|${doubtful})(?!${hex})`, "gi");

/** The name in front of an id, as in `trace_id=`, `Trace ID: `, `/traces/` or `"trace":{"id":"`. */
const quotes = `["'\\\\\\s]*`;
const label = new RegExp(
  `((?:(?:orig(?:inal)?|parent|linked|prev(?:ious)?|upstream|caller|related) )?[\\w.-]*)(?:trace|\\broot(?==))` +
    `([\\w.-]*|\\sid|${quotes}:\\s*\\{${quotes}id)${quotes}(?:=>|[=:/#\\s])${quotes}[[(<]?(?:00-|0x)?$`,
  "i",
);
/** How much text before an id may be its name. */
const longestLabel = 80;

/** Words that tracers put before "trace" in the name of a request's own id. Another word, as in `original_trace_id`, means another trace. */
const ownPrefix = /(^|\.|\b(otel|dd|x-b3|x-datadog|x-amzn|x-cloud|uber|sentry|x))[._-]?$/i;
const ownSuffix = /^[\W_]*(id|s|parent|context|)$/i;

export interface PastedID {
  /** As the text has it. */
  text: string;
  /** What it may mean, the likeliest first. Digits alone may be hexadecimal or decimal. */
  readings: string[];
  /** Whether the text calls it a trace's. */
  named: boolean;
}

/** Datadog logs the lower half of an id in decimal, and may give the upper half as `_dd.p.tid`. */
function readings(id: string, name: string, line: string): string[] {
  if (id.endsWith("==")) return [[...atob(id)].map((c) => c.charCodeAt(0).toString(16).padStart(2, "0")).join("")];
  if (!/^[1-9]\d{12,}$/.test(id) || BigInt(id) >> 128n) return [id];
  const [, upper] = /_dd\.p\.tid\W+([0-9a-f]{16})\b/i.exec(line) ?? [];
  const decimal = (upper && id.length <= 20 ? upper : "") + BigInt(id).toString(16).padStart(16, "0");
  if (id.length > 32) return [decimal];
  if (id.length === 32) return [id];
  return /\bdd\b|dd[._]trace|datadog/i.test(name) ? [decimal, id] : [id, decimal];
}

/** Undoes the escapes of a URL, and drops a terminal's colours. */
const plain = (pasted: string) =>
  pasted
    .replace(/%([0-9a-f]{2})/gi, (_, code: string) => String.fromCharCode(parseInt(code, 16)))
    .replace(/\p{Cc}?\[[\d;]*m/gu, "");

/**
 * Returns the ids that the text calls a trace's, the request's own first. If it names none, it returns all that look
 * like one, the longer first. A short id must stand alone.
 */
export function traceIDs(pasted: string): PastedID[] {
  const line = plain(pasted);
  const all = [...line.matchAll(anyID)].flatMap(({ 0: text, 1: isSure, index }) => {
    const before = line.slice(Math.max(0, index - longestLabel), index);
    const [name, prefix = "", suffix = ""] = label.exec(before) ?? [];
    if (/^0+$/.test(text) || /_.*==$/.test(text) || !(name ?? isSure ?? text === line)) return [];
    const foremost = name ? ownPrefix.test(prefix) && ownSuffix.test(suffix) : text.length > 16;
    return { text, readings: readings(text, before.slice(-30), line), named: !!name, foremost };
  });
  if (all.length === 0 && /^(0x)?[0-9a-f][0-9a-f-]{0,35}$/i.test(line)) {
    return [{ text: line, readings: [line], named: false }];
  }
  const found = all.some((id) => id.named) ? all.filter((id) => id.named) : all;
  const sorted = found.sort((a, b) => Number(b.foremost) - Number(a.foremost));
  return sorted.filter((id, i) => sorted.findIndex((other) => other.text === id.text) === i);
}

/** How many ids the center tries for one request. */
const mostTried = 4;

/** Groups ids into what to ask for at once. Each that the text names is a trace of its own, and of the others one at most is likely to be. */
export function attempts(ids: PastedID[]): PastedID[][] {
  const groups: PastedID[][] = [];
  for (const id of ids) {
    const last = groups.at(-1);
    if (last && !id.named && [...last, id].flatMap((one) => one.readings).length <= mostTried) last.push(id);
    else groups.push([id]);
  }
  return groups;
}
