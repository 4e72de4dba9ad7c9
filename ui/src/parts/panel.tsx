import { createContext, type ComponentChildren } from "preact";
import type { Answer } from "../api";
import { plural } from "../format";
import { here, param } from "../url";

interface PanelProps {
  id: string;
  title: ComponentChildren;
  /** Says what the figures are. */
  note?: ComponentChildren;
  tools?: ComponentChildren;
  children: ComponentChildren;
}

/** The id of the panel around a component. */
export const PanelID = createContext("");

export function Panel({ id, title, note, tools, children }: PanelProps) {
  return (
    <section id={id} class="panel">
      <div class="panel-head">
        <h2>{title}</h2>
        <span class="muted grow">{note}</span>
        {tools}
      </div>
      <PanelID.Provider value={id}>{children}</PanelID.Provider>
    </section>
  );
}

export function Notice({ level, children }: { level: "bad" | "warn" | "info"; children: ComponentChildren }) {
  return (
    <div class={`notice ${level}`} role={level === "bad" ? "alert" : "status"}>
      {children}
    </div>
  );
}

export const Empty = ({ children }: { children: ComponentChildren }) => <p class="empty">{children}</p>;

/** Says that a list was cut. */
export function Omitted({ count, noun, why }: { count?: number; noun: string; why: string }) {
  if (!count) return null;
  return (
    <p class="omitted muted">
      Not listed: {plural(count, `more ${noun}`)} {why}.
    </p>
  );
}

/** The center joins reasons and advice with semicolons. */
function Failure({ error }: { error: string }) {
  const [first = "", ...more] = error.split("; ");
  return (
    <Notice level="bad">
      <b>{first.charAt(0).toUpperCase() + first.slice(1)}</b>
      {more.map((line) => (
        <div>{line}</div>
      ))}
    </Notice>
  );
}

/** Shows an answer, its error, or that it is on its way. An outdated answer fades. */
export function Await<T>({ answer, children }: { answer: Answer<T>; children: (data: T) => ComponentChildren }) {
  if (answer.error) return <Failure error={answer.error} />;
  return (
    <div class={answer.outdated && answer.data ? "await outdated" : "await"} aria-busy={answer.loading || !answer.data}>
      {answer.data ? children(answer.data) : <Empty>Loading…</Empty>}
    </div>
  );
}

/** A name that loses its middle when it does not fit, since operations often differ only at the end. */
export function Name({ service, name }: { service?: string; name: string }) {
  const letters = [...name];
  const end = letters.length - 22;
  // An RPC's method is enough of an end, and leaves more room for the service.
  const cut = letters.length < 28 ? 0 : /\/\w{12,21}$/.test(name) ? letters.lastIndexOf("/") : end;
  return (
    <span class="two-ends" title={service ? `${service} ${name}` : name}>
      <span>
        {service && <b>{service} </b>}
        {letters.slice(0, cut).join("")}
      </span>
      <span>{letters.slice(cut).join("")}</span>
    </span>
  );
}

/** Links of which one is chosen. */
export function Choice({
  name,
  options,
  chosen = param(name),
}: {
  name: string;
  options: Record<string, string>;
  chosen?: string;
}) {
  return (
    <span class="choice">
      {Object.entries(options).map(([value, label]) => (
        <a href={here({ [name]: value })} aria-current={chosen === value}>
          {label}
        </a>
      ))}
    </span>
  );
}

export function Badge({ kind, title, children }: { kind: string; title?: string; children?: ComponentChildren }) {
  return (
    <span class={`badge ${kind}`} title={title}>
      {children ?? kind}
    </span>
  );
}

/** A figure in front of a bar, whose length is a share from 0 to 1. */
export function Meter({ share, level = "", children }: { share: number; level?: string; children: ComponentChildren }) {
  return (
    <span class={`meter ${level}`}>
      <i style={{ width: `${100 * Math.min(Math.max(share, 0), 1)}%` }} />
      <span>{children}</span>
    </span>
  );
}
