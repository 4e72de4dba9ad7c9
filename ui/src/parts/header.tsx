import type { ComponentChildren } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import type { Region } from "../answers";
import { age, clock, dateTime, period, seconds, utc, zoneOffset } from "../format";
import { about, between, go, here, link, page } from "../url";
import { chosenRegions, freshness, presets, useView } from "../view";
import { Search } from "./search";

interface Props {
  all: Region[];
  /** When the page's answers were fetched, unless it is live. */
  asOf?: number;
  refresh: () => void;
}

export function Header({ all, asOf, refresh }: Props) {
  return (
    <header>
      <a class="brand" href={link("", about(""))}>
        <img src="ui/icon.svg" alt="" /> tracefold
      </a>
      <a href={link("", about(""))} aria-current={page() === "" ? "page" : undefined}>
        Overview
      </a>
      <a href={link("traces", about(""))}>Traces</a>
      <a href={link("search", about(""))} aria-current={page() === "search" ? "page" : undefined}>
        Search
      </a>
      <a href={link("costs", about(""))} aria-current={page() === "costs" ? "page" : undefined}>
        Costs
      </a>
      <Search />
      <Freshness regions={all} />
      <Regions all={all} />
      <Ranges />
      <button id="refresh" onClick={refresh} title="Fetch the latest data">
        ↻ {asOf ? `as of ${clock(asOf)}` : "live"}
      </button>
      <button onClick={switchZone} title="Switch between UTC and local time">
        {utc() ? "UTC" : "Local"}
      </button>
    </header>
  );
}

function switchZone() {
  localStorage.setItem("zone", utc() ? "local" : "utc");
  location.reload();
}

/** It is about every region, whichever the page is about. */
function Freshness({ regions }: { regions: Region[] }) {
  const { now, silence } = useView();
  const late = regions.filter((r) => freshness(r, now).late);
  const oldest = Math.max(...regions.map((r) => freshness(r, now).age)) + silence;
  const who = late.length > 2 ? `${late.length} regions` : late.map((r) => r.name).join(", ");
  const known = Number.isFinite(oldest);
  const text = late.length
    ? `${who} late${known ? `: ${late.length > 1 ? "up to " : ""}${age(oldest)} old` : ""}`
    : `data ${age(oldest)} old`;
  return (
    <a
      id="freshness"
      class={`badge ${late.length || !known || silence > 1 ? "late" : "fresh"}`}
      href={link("", { ...about(""), ...(late.length > 0 && { region: "", from: "", to: "" }) })}
      title="Time since the end of the last delivered window, in the region that is furthest behind"
    >
      {regions.some((r) => r.next) ? text : "no data yet"}
    </a>
  );
}

/** A button that opens a box, which a click elsewhere, on a link, or Escape closes. */
export function Menu({ id, label, children }: { id: string; label: string; children: ComponentChildren }) {
  const [open, setOpen] = useState(false);
  const box = useRef<HTMLDivElement>(null);
  useEffect(() => {
    const clicked = (e: Event) => {
      if (!e.composedPath().includes(box.current!) || (e.target as Element).closest("a")) setOpen(false);
    };
    addEventListener("click", clicked);
    return () => removeEventListener("click", clicked);
  }, []);
  return (
    <div
      class="menu"
      id={id}
      ref={box}
      onSubmit={() => setOpen(false)}
      onKeyDown={(e) => e.key === "Escape" && setOpen(false)}
    >
      <button aria-expanded={open} onClick={() => setOpen(!open)}>
        {label} ▾
      </button>
      {open && <div class="popup">{children}</div>}
    </div>
  );
}

function Regions({ all }: { all: Region[] }) {
  const chosen = chosenRegions();
  const toggle = (name: string) => (chosen.includes(name) ? chosen.filter((r) => r !== name) : [...chosen, name]);
  const label = chosen.length > 3 ? `${chosen.length} regions` : chosen.join(", ") || "All regions";
  return (
    <Menu id="region-menu" label={label}>
      <a href={here({ region: "" })}>All regions</a>
      {all.map(({ name }) => (
        <label>
          <input
            type="checkbox"
            checked={chosen.includes(name)}
            onChange={() => go(here({ region: toggle(name).join() }))}
          />{" "}
          {name}
        </label>
      ))}
    </Menu>
  );
}

function Ranges() {
  const view = useView();
  const width = view.to - view.from;
  return (
    <Menu id="range-menu" label={view.last ? `Last ${view.last}` : period(view)}>
      <div class="presets">
        {presets.map((last) => (
          <a href={here({ last, from: "", to: "" })}>{last}</a>
        ))}
      </div>
      <a href={here(between(view.from - width, view.from))}>Earlier</a>
      {view.to < view.now && <a href={here(between(view.to, view.to + width))}>Later</a>}
      <a href={here(between(view.from - width, Math.min(view.to + width, Math.max(view.now, view.to))))}>Zoom out</a>
      {view.last && <a href={here(between(view.from, view.to))}>Fix this range, to share the link</a>}
      <RangeForm from={view.from} to={view.to} apply={(from, to) => go(here(between(from, to)))} />
    </Menu>
  );
}

export function RangeForm({
  from,
  to,
  apply,
}: {
  from: number;
  to: number;
  apply: (from: number, to: number) => void;
}) {
  const [texts, setTexts] = useState([from, to].map((t) => dateTime(t).replace(" ", "T")));
  const [start = NaN, end = NaN] = texts.map((text) => seconds(`${text}Z`)).map((t) => t - zoneOffset(t));
  const submit = (e: Event) => {
    e.preventDefault();
    apply(start, end);
  };
  return (
    <form class="range-form" onSubmit={submit}>
      {["From", "To"].map((label, i) => (
        <label>
          {label}{" "}
          <input
            type="datetime-local"
            step={1}
            value={texts[i]}
            onInput={(e) => setTexts(texts.with(i, e.currentTarget.value))}
          />
        </label>
      ))}
      <button disabled={!(start < end)}>Apply</button>
    </form>
  );
}
