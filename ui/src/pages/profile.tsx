import type { FunctionTime, Profile } from "../answers";
import { useApi } from "../api";
import { amount, clock, duration, percent, seconds, signed } from "../format";
import { Flame } from "../parts/flame";
import { Await, Choice, Empty, Meter, Name, Notice, Panel } from "../parts/panel";
import { Filter, matcher } from "../parts/search";
import { lacking } from "../parts/stats";
import { caption, compared, Subject, within, type Comparison } from "../parts/subject";
import { Table } from "../parts/table";
import { encode, go, here, param } from "../url";

/** A version may have run on either side of a change, so choosing one sets that aside. */
export const ProfilePage = () => (
  <Subject unsplit={!!(param("version") || param("base_version"))}>{(c) => <Profiles c={c} />}</Subject>
);

/**
 * From when to look for the version to compare with. If the page's range lies after a deploy, the old version
 * ran only before it, so the search reaches back to the usual time before the change.
 */
function reachBack(c: Comparison): number | undefined {
  const usual = c.changes.data?.comparison?.base;
  if (!c.base && usual && param("base_version") && seconds(usual.from) < c.focus.from) return seconds(usual.from);
}

function Profiles({ c }: { c: Comparison }) {
  const [version, other, type, find] = [param("version"), param("base_version"), param("type"), param("find")];
  const back = reachBack(c);
  const ranges = { ...compared(c), ...(back && { base_from: back, base_to: c.focus.to }) };
  const answer = useApi("profile", { ...ranges, version, base_version: other, type });
  const operation = answer.data?.operation ?? "";
  const download = encode({ ...within(c, c.focus), operation, role: "", where: "", version, type });
  const select = (name: string, label: string, none: string, values = answer.data?.versions ?? []) => (
    <label>
      {label}{" "}
      <select name={name} value={param(name)} onChange={(e) => go(here({ [name]: e.currentTarget.value }))}>
        <option value="">{none}</option>
        {[...new Set([...values, param(name)])].filter(Boolean).map((v) => (
          <option value={v}>{v}</option>
        ))}
      </select>
    </label>
  );
  return (
    <>
      <div class="panel-head">
        <Choice
          name="type"
          options={{ "": answer.data?.type === "wall" && !type ? "Default" : "CPU", wall: "Wall time" }}
        />
        {!!answer.data?.operations.length && select("operation", "Operation", "all", answer.data.operations)}
        {select("version", "Version", "all")}
        {select("base_version", "against", c.base ? "the same" : "none")}
        <span class="grow" />
        <Filter what="functions" text={find} set={(text) => go(here({ find: text }), true)} />
        <a href={`tracefold/v1/profile${download}`} download="profile.pb.gz">
          Download pprof
        </a>
      </div>
      {answer.data?.coarsened && (
        <Notice level="warn">
          Some of these profiles were coarsened, so light functions or whole versions may be missing.
        </Notice>
      )}
      <Await answer={answer}>
        {(p) =>
          p.root.value === 0 ? (
            <Empty>
              {p.operation ? "No sample names this operation" : "No such profiles of this service"} in {caption(c)}.{" "}
              {p.caveats.map((text) => `But ${text}.`)}
            </Empty>
          ) : (
            <>
              {(c.base ?? other) && !p.root.before && (
                <Notice level="warn">
                  The baseline has no profiles{(other || version) && ` of version ${other || version}`}, so nothing is
                  compared.
                </Notice>
              )}
              <Functions profile={p} find={find} />
              <Panel
                id="flame"
                title="Flame graph"
                note={[
                  caption(c),
                  lacking(p),
                  usage(p),
                  back && `with ${other} since ${clock(back)}`,
                  scope(p),
                  ...p.caveats,
                ]
                  .filter(Boolean)
                  .join(" · ")}
                tools={
                  p.root.before > 0 && (
                    <span>
                      Share <b class="up">grew</b> or <b class="down">shrank</b>
                    </span>
                  )
                }
              >
                <Flame root={p.root} find={find} />
                <p class="omitted muted">
                  Frames under 0.03% count in their caller.
                  {p.deeper &&
                    " So do those below depth 500, which some stacks pass. The table and the download have all."}
                </p>
              </Panel>
            </>
          )
        }
      </Await>
    </>
  );
}

/** Says which of the page's filters the profile could not follow. */
function scope({ operation }: Profile): string {
  if (operation) return param("where") && "of the whole operation";
  if (param("operation")) return "of the whole service, as its profiler names no operation (span_name)";
  return param("where") && "of the whole service";
}

/** Says what the functions' shares are of. */
function basis({ operation }: Profile): string {
  const version = param("version");
  if (operation) return `the operation's time${version && ` in version ${version}`}`;
  return version ? `the time of version ${version}` : "the whole service's time";
}

function usage({ type, root, cores, cores_before }: Profile): string {
  if (type !== "cpu" || !cores) return `${duration(root.value)} of ${type === "cpu" ? "CPU" : "wall"} time`;
  return `about ${amount(cores)} cores${cores_before ? `, against ${amount(cores_before)}` : ""}`;
}

function Functions({ profile, find }: { profile: Profile; find: string }) {
  const compare = profile.root.before > 0;
  const matches = matcher(find);
  const change = (title: string, of: (f: FunctionTime) => number) =>
    compare && {
      title,
      hint: "In points of share",
      by: of,
      cell: (f: FunctionTime) => (
        <span class={Math.abs(of(f)) < 0.01 ? "muted" : of(f) > 0 ? "up strong" : "down"}>
          {signed(of(f), percent)}
        </span>
      ),
    };
  return (
    <Panel id="functions" title="Top functions" note={`Shares of ${basis(profile)}`}>
      <Table
        rows={profile.functions.filter((f) => matches(f.name))}
        size={6}
        sort={compare ? "Self change" : "Self"}
        columns={[
          {
            title: "Function",
            kind: "name",
            by: (f) => f.name,
            cell: (f) => (
              <a href={here({ find: f.name === find ? "" : f.name })}>
                <Name name={f.name} />
              </a>
            ),
          },
          { title: "Self", by: (f) => f.self, cell: (f) => <Meter share={f.self}>{percent(f.self)}</Meter> },
          change("Self change", (f) => f.self - f.self_before),
          { title: "Total", by: (f) => f.total, cell: (f) => <Meter share={f.total}>{percent(f.total)}</Meter> },
          change("Total change", (f) => f.total - f.total_before),
        ]}
      />
    </Panel>
  );
}
