import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { useApi } from "../api";
import { whole } from "../format";
import { traceIDs } from "../ids";
import { about, go, link } from "../url";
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

function choices(text: string, names: string[]) {
  const rank = (name: string) => (name === text ? 0 : name.startsWith(text) ? 1 : 2);
  const services = names.filter(matcher(text)).sort((a, b) => rank(a) - rank(b));
  const [id, ...or] = traceIDs(text);
  const service = (name: string) => ({ label: name, href: link("service", about(name)) });
  const found = services.slice(0, maxChoices).map(service);
  if (services.length > maxChoices) {
    found.push({
      label: `All ${whole(services.length)} that match…`,
      href: link("", { ...about(""), region: "", find: text }),
    });
  }
  if (id)
    found.push({
      label: `Trace ${[id, ...or].join(" or ")}`,
      href: link("trace", { ...about(""), id, or, pasted: id === text ? 1 : "" }),
    });
  if (!text) return found;
  const unknown = found.length ? [] : [{ ...service(text), label: `Open the service “${text}”` }];
  return [
    ...found,
    {
      label: `Find “${text}” in every span`,
      href: link("search", { ...about(""), ...sought(text), where: "", region: "", anytime: 1, open: 1 }),
    },
    ...unknown,
  ];
}

export function Search() {
  const [text, setText] = useState("");
  const [open, setOpen] = useState(false);
  const [at, setAt] = useState(0);
  const input = useRef<HTMLInputElement>(null);
  const view = useView();
  const [entered, setEntered] = useState(false);
  const { data, error } = useApi("services", open ? { from: view.from, to: view.to } : undefined);
  const names = (data?.rows ?? [])
    .toSorted((a, b) => b.count - a.count)
    .map((r) => r.name)
    .concat(data?.earlier ?? []);
  // Only a long id can be told from part of a name before the names have come.
  const ready = !!(data ?? error) || (traceIDs(text.trim())[0]?.length ?? 0) >= 16;
  const found = ready ? choices(text.trim(), names) : [];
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
