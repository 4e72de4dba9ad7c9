import type { Change, Region } from "../answers";
import { useApi } from "../api";
import { age, bits, bytes, clock, few, period, plural, seconds } from "../format";
import { BadClock, Coverage, Legend, useWindows, WindowStrip } from "../parts/coverage";
import { FailingNow } from "../parts/live";
import { Await, Badge, Empty, Meter, Panel } from "../parts/panel";
import { Filter, matcher } from "../parts/search";
import { allUnknown, Flags, lacking, statsColumns, What, When, Where } from "../parts/stats";
import { moment } from "../parts/subject";
import { Table } from "../parts/table";
import { Dimensions } from "../parts/where";
import { about, go, here, link, param } from "../url";
import { freshness, scope, useView } from "../view";

export function Overview() {
  const view = useView();
  return (
    <>
      {param("where") && (
        <div class="title">
          <Dimensions />
        </div>
      )}
      <Coverage range={view} />
      <Regions />
      <FailingNow />
      <Changes />
      <Services />
    </>
  );
}

function Regions() {
  const view = useView();
  const { data } = useWindows(view);
  return (
    <Panel id="regions" title="Regions" tools={<Legend />}>
      {view.regions.length === 0 ? (
        <Empty>No {param("region") && "such "}region has reported to this center.</Empty>
      ) : (
        <div class="scroll">
          <table>
            <thead>
              <tr>
                <th class="text">Region</th>
                <th class="name">
                  <div class="ends">
                    <span>{clock(view.from)}</span>
                    <span>{clock(view.to)}</span>
                  </div>
                </th>
                <th title="Time since the end of the last delivered window">Data age</th>
                <th class="minor" title="Over the last 10 s, against the link's rate">
                  Link use
                </th>
                <th title="Sealed windows that wait in the region">Spool</th>
                <th title="How far back any trace can be fetched by its id">Recall</th>
                <th>Nodes up</th>
              </tr>
            </thead>
            <tbody>
              {view.regions.map((region) => (
                <tr>
                  <td class="text">
                    <a href={here({ region: region.name })}>{region.name}</a>
                  </td>
                  <td class="name">
                    <WindowStrip strip={data?.strips.find((s) => s.region === region.name)} range={view} />
                  </td>
                  <Health region={region} />
                </tr>
              ))}
            </tbody>
          </table>
        </div>
      )}
    </Panel>
  );
}

function Health({ region }: { region: Region }) {
  const view = useView();
  const { age: old, late, silent, silence } = freshness(region, view.now);
  const dataAge = <td class={late ? "up" : ""}>{region.next ? age(old + view.silence) : "no data yet"}</td>;
  const status = region.heartbeat?.status;
  if (!status || silent) {
    return (
      <>
        {dataAge}
        <td colSpan={4}>
          <Badge kind="late">{status ? `link silent for ${age(silence)}` : "no heartbeat"}</Badge>
        </td>
      </>
    );
  }
  const up = status.nodes?.filter((n) => n.up).length ?? 0;
  const away = status.nodes?.filter((n) => !n.up).map((n) => `${n.name} is away`);
  const real = status.detail?.real_traces;
  const used = status.link_used_bits_per_second;
  return (
    <>
      {dataAge}
      <td class="minor">
        <Meter share={used / status.link_bits_per_second}>
          {bits(used)} of {bits(status.link_bits_per_second)}
        </Meter>
      </td>
      <td title={`${bytes(status.spool_bytes)} of ${bytes(status.spool_limit_bytes)}`}>
        {status.spool_windows ? plural(status.spool_windows, "window") : "empty"}{" "}
        {status.detail?.pushback && (
          <Badge kind="late" title={status.detail.pushback}>
            refusing data
          </Badge>
        )}
      </td>
      <td title={real?.sample_one_in ? `The sample keeps 1 trace in ${real.sample_one_in}` : undefined}>
        {real ? age(real.recall_seconds) : "–"}
      </td>
      <td class={up < status.size ? "up" : ""} title={away?.join("\n")}>
        {region.conflicts && (
          <Badge kind="incomplete" title="The region sent a second model for a window. It is kept, but not applied.">
            {plural(region.conflicts.length, "conflict")}
          </Badge>
        )}{" "}
        {up} of {status.size}
        {status.size === 1 && <span class="muted"> (one copy)</span>}
      </td>
    </>
  );
}

const linkToChange = (c: Change) =>
  link("service", { ...about(c.service), around: moment(seconds(c.start), c.regions) });

function Changes() {
  const view = useView();
  const answer = useApi("changes", scope(view));
  const windows = useWindows(view).data;
  const unknown = answer.data?.unknown ?? [];
  const blind = allUnknown(view, unknown);
  return (
    <Panel
      id="changes"
      title="Not as usual"
      note="By the requests that each service serves. What lasts comes first, and a service before those that it affects."
      tools={unknown.length > 0 && <Badge kind="incomplete">unknown in {few(unknown)}</Badge>}
    >
      <Await answer={answer}>
        {({ changes, judged }) =>
          changes.length === 0 ? (
            <Empty>
              {blind
                ? `${blind}, which delivered too little to tell.`
                : judged
                  ? "In the complete windows, no service's errors, latency or traffic clearly changed."
                  : "Too few windows to tell."}
            </Empty>
          ) : (
            <Table
              rows={changes}
              most={100}
              size={8}
              columns={[
                {
                  title: "Service",
                  kind: "text",
                  cell: (c) => (
                    <a class="cut short" href={linkToChange(c)} title={c.service}>
                      {c.service}
                    </a>
                  ),
                },
                {
                  title: "Since",
                  kind: "text",
                  cell: (c) => (
                    <>
                      <When change={c} /> <BadClock service={c.service} windows={windows} />
                    </>
                  ),
                },
                { title: "Where", kind: "text", cell: (c) => <Where change={c} /> },
                {
                  title: "Change",
                  kind: "name",
                  cell: (c) => (
                    <>
                      <What change={c} />
                      {c.follows && (
                        <span class="muted" title="Calls connect the two, and it changed alike at the same time">
                          · probably due to {c.follows}
                        </span>
                      )}
                    </>
                  ),
                },
              ]}
            />
          )
        }
      </Await>
    </Panel>
  );
}

function Services() {
  const view = useView();
  const answer = useApi("services", scope(view));
  const windows = useWindows(view).data;
  const filter = param("find");
  const matches = matcher(filter);
  return (
    <Panel
      id="services"
      title="Services"
      note={
        answer.data &&
        [`Requests served by ${plural(answer.data.rows.length, "service")}, ${period(view)}`, lacking(answer.data)]
          .filter(Boolean)
          .join(" · ")
      }
      tools={<Filter what="services" text={filter} set={(find) => go(here({ find }), true)} />}
    >
      <Await answer={answer}>
        {({ rows }) =>
          rows.length === 0 ? (
            <Empty>No spans in the delivered windows of this range.</Empty>
          ) : (
            <Table
              rows={rows.filter((r) => matches(r.name))}
              sort="Rate"
              size={25}
              columns={[
                {
                  title: "Service",
                  kind: "name",
                  by: (r) => r.name,
                  cell: (r) => (
                    <>
                      <a href={link("service", about(r.name))} title={r.name}>
                        {r.name}
                      </a>{" "}
                      {r.role === "all" && (
                        <Badge kind="inner" title="It serves no requests">
                          all spans
                        </Badge>
                      )}{" "}
                      <Flags row={r} /> <BadClock service={r.name} windows={windows} />
                    </>
                  ),
                },
                ...statsColumns(),
              ]}
            />
          )
        }
      </Await>
    </Panel>
  );
}
