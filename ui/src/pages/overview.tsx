import { useState } from "preact/hooks";
import type { Region } from "../answers";
import { useApi } from "../api";
import { age, bits, bytes, clock, period, plural, seconds } from "../format";
import { Coverage, Legend, useWindows, WindowStrip } from "../parts/coverage";
import { Await, Badge, Empty, Meter, Panel } from "../parts/panel";
import { Filter, matcher } from "../parts/search";
import { Coarsened, Shifts, statsColumns, where } from "../parts/stats";
import { Table } from "../parts/table";
import { about, here, link, param } from "../url";
import { freshness, scope, useView } from "../view";

export function Overview() {
  const view = useView();
  return (
    <>
      <Coverage range={view} />
      <Regions />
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
                <th title="Over the last 10 s, against the link's rate">Link use</th>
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
  const { age: old, late, silent, silence } = freshness(region, useView().now);
  const dataAge = <td class={late ? "up" : ""}>{region.next ? age(old) : "no data yet"}</td>;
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
      <td>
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

function Changes() {
  const answer = useApi("changes", scope(useView()));
  const [before, after] = [answer.data?.before, answer.data?.after].map(
    (r) => r && period({ from: seconds(r.from), to: seconds(r.to) }),
  );
  return (
    <Panel
      id="changes"
      title="Changed most"
      note={after && `${after} against ${before}, by the requests that each service serves`}
    >
      <Await answer={answer}>
        {({ changes }) =>
          changes.length === 0 ? (
            <Empty>
              {after
                ? "No service's errors, latency or traffic changed by more than chance."
                : "Too few windows to compare."}
            </Empty>
          ) : (
            <Table
              rows={changes}
              size={8}
              columns={[
                {
                  title: "Service",
                  kind: "text",
                  cell: (c) => (
                    <a class="cut short" href={link("service", about(c.service))} title={c.service}>
                      {c.service}
                    </a>
                  ),
                },
                { title: "Where", kind: "text", cell: where },
                {
                  title: "Change",
                  kind: "name",
                  cell: (c) => (
                    <>
                      <Shifts change={c} />
                      {!c.served && <span class="muted">of all its spans</span>}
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
  const [filter, setFilter] = useState("");
  const matches = matcher(filter);
  return (
    <Panel
      id="services"
      title="Services"
      note={answer.data && `${plural(answer.data.rows.length, "service")}, ${period(view)}`}
      tools={<Filter what="services" text={filter} set={setFilter} />}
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
                      <Coarsened stats={r} />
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
