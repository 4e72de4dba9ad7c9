import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Answers } from "../answers";
import { useApi } from "../api";
import { whole } from "../format";
import { attempts, traceIDs, type PastedID } from "../ids";
import { about, go, link, param, params, spansServices, type Params } from "../url";
import { useView } from "../view";

/** Whether a name has every word of a search. */
export function matcher(search: string): (name: string) => boolean {
  const words = search.toLowerCase().split(/\s+/);
  return (name) => words.every((word) => name.toLowerCase().includes(word));
}

const maxChoices = 12;

/** Reads a value, or KEY=VALUE, as a log has it. Base64 may end in an equals sign. */
function sought(text: string) {
  const [, key = "", value = text] = /^([\w.:-]+)\s*=\s*([^=].*)$/.exec(text) ?? [];
  return { key, value: value.replace(/^"(.+)"$/, "$1") };
}

/** A service that the box can offer. */
interface Known {
  name: string;
  /** Why its page may not be as expected. */
  note?: string;
  /** What its link must change for the page to have its spans. */
  changes?: Params;
}

const busiestFirst = (answer?: Answers["services"]) =>
  (answer?.rows ?? []).toSorted((a, b) => b.count - a.count).map((r) => r.name);

/** The services that pass the page's filters come first. The link to any other drops those filters. */
function useServices(wanted: boolean): Known[] | undefined {
  const { from, to } = useView();
  const [region, where] = [param("region"), params("where").filter(spansServices)];
  const narrowed = !!region || where.length > 0;
  const all = useApi("services", wanted ? { from, to } : undefined);
  const some = useApi("services", wanted && narrowed ? { from, to, region, where } : undefined);
  const own = narrowed ? some : all;
  if (!(all.data ?? all.error) || !(own.data ?? own.error)) return undefined;
  const [idle, changes] = ["no spans in this range", { region: "", where: "" }];
  const known: Known[] = [
    ...busiestFirst(own.data).map((name) => ({ name })),
    ...busiestFirst(all.data).map((name) => ({
      name,
      note: `not in ${[region, ...where].filter(Boolean).join(", ")}`,
      changes,
    })),
    ...(own.data?.earlier ?? []).map((name) => ({ name, note: idle })),
    ...(all.data?.earlier ?? []).map((name) => ({ name, note: idle, changes })),
  ];
  const seen = new Set<string>();
  return known.filter(({ name }) => !seen.has(name) && seen.add(name));
}

/** People type a name without its capitals and its punctuation. */
const loosely = (name: string) => name.toLowerCase().replace(/[^\p{L}\p{N}]/gu, "");

const toService = ({ name, note, changes }: Known) => ({
  label: note ? `${name} (${note})` : name,
  href: link("service", { ...about(name), ...changes }),
});

function serviceChoices(text: string, known: Known[]) {
  const [matches, loose] = [matcher(text), loosely(text)];
  const rank = ({ name }: Known) =>
    [name === text, loosely(name) === loose, loosely(name).startsWith(loose), true].indexOf(true);
  const found = known.filter(({ name }) => matches(name) || (loose && loosely(name) === loose));
  const choices = found.toSorted((a, b) => (text ? rank(a) - rank(b) : 0)).map(toService);
  if (choices.length <= maxChoices) return choices;
  const all = link("", { ...about(""), region: "", find: text });
  return [...choices.slice(0, maxChoices), { label: `All ${whole(found.length)} that match…`, href: all }];
}

/** An order's id can be, or hold, what looks like a trace's. This is the value to search for if no trace has these ids. */
function otherwiseSought(text: string, ids: PastedID[]) {
  const [{ value }, first] = [sought(text), ids[0]!];
  if (!first.named && !/\s/.test(value)) return value;
  return ids.length === 1 && first.readings.length > 1 ? first.text : "";
}

/** A text may name several traces. The page of each lists the others, so none is passed over in silence. */
function traceChoices(text: string) {
  const groups = attempts(traceIDs(text)).slice(0, maxChoices);
  return groups.map((group) => {
    const [id, ...or] = group.flatMap((one) => one.readings);
    const also = groups.filter((other) => other !== group).map((other) => other.flatMap((one) => one.readings).join());
    return {
      label: `Trace ${group.map((one) => one.text).join(" or ")}`,
      href: link("trace", { ...about(""), id, or, also, pasted: otherwiseSought(text, group) }),
    };
  });
}

function choices(text: string, known: Known[]) {
  const found = [...serviceChoices(text, known), ...traceChoices(text)];
  if (!text) return found;
  const anywhere = link("search", { ...about(""), ...sought(text), where: "", region: "", anytime: 1, open: 1 });
  const unknown = found.length ? [] : [{ ...toService({ name: text }), label: `Open the service “${text}”` }];
  return [...found, { label: `Find “${text}” in every span`, href: anywhere }, ...unknown];
}

export function Search() {
  const [text, setText] = useState("");
  const [open, setOpen] = useState(false);
  const [at, setAt] = useState(0);
  const input = useRef<HTMLInputElement>(null);
  const [entered, setEntered] = useState(false);
  const services = useServices(open);
  // Only a long id can be told from part of a name before the names have come.
  const ready = !!services || (traceIDs(text.trim())[0]?.text.length ?? 0) >= 16;
  const found = ready ? choices(text.trim(), services ?? []) : [];
  useEffect(() => {
    const slash = (e: KeyboardEvent) => {
      if (e.key !== "/" || (e.target as Element).matches("input, select")) return;
      e.preventDefault();
      input.current?.focus();
    };
    addEventListener("keydown", slash);
    return () => removeEventListener("keydown", slash);
  }, []);
  const close = () => {
    setText("");
    setAt(0);
    setEntered(false);
    input.current?.blur();
  };
  const pressed = (e: KeyboardEvent) => {
    const move = { ArrowDown: 1, ArrowUp: found.length - 1 }[e.key];
    if (move !== undefined && found.length) setAt((at + move) % found.length);
    if (e.key === "Enter") setEntered(true);
    if (e.key === "Escape") close();
  };
  useLayoutEffect(() => {
    if (!entered || !ready) return;
    if (found[at]) go(found[at].href);
    close();
  });
  return (
    <div class="menu search">
      <input
        id="search"
        ref={input}
        placeholder="Service, or any id  ( / )"
        aria-label="Find a service, a trace id, or a value such as an order id"
        autocomplete="off"
        value={text}
        onInput={(e) => (setText(e.currentTarget.value), setAt(0))}
        onFocus={() => setOpen(true)}
        onBlur={() => (setOpen(false), setEntered(false))}
        onKeyDown={pressed}
      />
      {open && found.length > 0 && (
        <div class="popup" onMouseDown={(e) => e.preventDefault()} onClick={() => setTimeout(close)}>
          {found.map((choice, i) => (
            <a href={choice.href} title={choice.label} class={i === at ? "selected" : undefined} tabIndex={-1}>
              {choice.label}
            </a>
          ))}
        </div>
      )}
    </div>
  );
}

export function Filter({ what, text, set }: { what: string; text: string; set: (text: string) => void }) {
  const label = `Find ${what.toLowerCase()}`;
  return (
    <input
      type="search"
      placeholder={label}
      aria-label={label}
      value={text}
      onInput={(e) => set(e.currentTarget.value)}
    />
  );
}
