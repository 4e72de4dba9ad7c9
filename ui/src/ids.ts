// Trace ids in pasted text, such as a log line, a header or a URL.

const hex = "[0-9a-f]";
const forms = [`1-${hex}{8}-${hex}{24}`, `${hex}{32}`, `${hex}{8}(?:-${hex}{4}){3}-${hex}{12}`, `${hex}{16}`];
/** An id that lacks its leading zeros counts only where the text calls it a trace's. */
const unpadded = `${hex}{13,31}`;
const anyID = new RegExp(`(?<!${hex})(?:(${forms.join("|")})|${unpadded})(?!${hex})`, "gi");

/** Returns those that the text calls a trace's, or else all, the longer first. A short id must stand alone. */
export function traceIDs(pasted: string): string[] {
  const text = pasted.replace(/%([0-9a-f]{2})/gi, (_, code: string) => String.fromCharCode(parseInt(code, 16)));
  // A JSON log may nest it, as in "trace":{"id":…}.
  const label = /(?:trace[^=:\s]*|trace["'\\\s]*:\s*\{[\\"'\s]*id|root)["'\\\s]*[=:/][\\"'\s]*(?:00-)?$/i;
  const named = (at: number) => label.test(text.slice(0, at));
  const all = [...text.matchAll(anyID)];
  const called = all.filter((m) => named(m.index));
  const long = (m: RegExpExecArray) => Number(m[0].length > 16);
  const found = called.length ? called : all.filter((m) => m[1]).sort((a, b) => long(b) - long(a));
  if (found.length === 0) return /^[0-9a-f][0-9a-f-]{0,35}$/i.test(text) ? [text] : [];
  return [...new Set(found.map((m) => m[0]))].slice(0, 4);
}
