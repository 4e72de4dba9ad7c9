import { go, here, page, param, type Params } from "../url";
import { spanFilter } from "./found";

/** The form of a search. It starts afresh whenever the URL asks for another. */
export const Filters = () => (
  <Form key={[...Object.values(spanFilter()), ...["operation", "limit"].map(param)].join("\n")} />
);

function Form() {
  const submit = (e: Event) => {
    e.preventDefault();
    const typed = Object.fromEntries(new FormData(e.currentTarget as HTMLFormElement)) as Record<string, string>;
    // Spaces around what is typed are a slip, but those that a link gave are part of it.
    const meant = Object.entries(typed).map(([name, text]) => [name, text === param(name) ? text : text.trim()]);
    const filters = Object.fromEntries(meant) as Params;
    go(
      here({
        errors: "",
        empty: "",
        inside: "",
        open: "",
        budget: "",
        ...filters,
        ...(filters.value && { empty: "" }),
      }),
    );
  };
  const check = (name: string, label: string) => (
    <label class="check">
      <input type="checkbox" name={name} value="1" defaultChecked={param(name) !== ""} /> {label}
    </label>
  );
  const field = (name: string, label: string, size: number, placeholder = "") => (
    <label>
      {label}
      <input name={name} size={size} placeholder={placeholder} defaultValue={param(name)} />
    </label>
  );
  return (
    <form id="filters" class="panel filters" onSubmit={submit}>
      {field("service", "Service", 17, "any")}
      {field("operation", "Operation", 22, "any")}
      {field("key", "Attribute", 18, page() === "search" ? "any" : "key")}
      {field("value", "equals", 14, param("empty") ? "(empty)" : "any value")}
      {check("empty", "Empty")}
      {param("inside") && !param("key") && check("inside", "Inside longer values")}
      {field("min_duration", "At least", 6, "100ms")}
      {field("max_duration", "At most", 6, "2s")}
      {field("limit", "Limit", 3, "20")}
      {check("errors", "Failed")}
      <button class="primary">Search</button>
    </form>
  );
}
