// Which services, and which of their attribute keys, take a region's bytes.
import type { Costs, ServiceCost } from "../answers";
import { useApi } from "../api";
import { bytes, percent, period, plural, seconds, whole } from "../format";
import { Coverage, rangeOf } from "../parts/coverage";
import { Await, Badge, Choice, Empty, Meter, Name, Notice, Omitted, Panel } from "../parts/panel";
import { Table, type Column } from "../parts/table";
import { about, here, link, param } from "../url";
import { chosenRegions, useView } from "../view";

/** An answer takes a region seconds of work, so the page is about one at a time. */
export function CostsPage() {
  const { from, to, last, regions } = useView();
  const chosen = chosenRegions();
  const names = regions.map((r) => r.name).filter((name) => chosen.length === 0 || chosen.includes(name));
  const region = names.find((name) => name === param("of")) ?? names[0];
  const sender = param("sender");
  const question = region ? { from, to, region, limit: 50 } : undefined;
  const models = useApi("model_costs", question && { ...question, sort: param("sort") }, true);
  // A range such as the last hour ends with the last window, but requests have come since.
  const intake = useApi(
    "intake_costs",
    question && { ...question, ...(last && { from: "", to: "" }), service: sender },
    true,
  );
  if (!region) return <Empty>No region has data.</Empty>;
  const model = models.data?.regions.find((r) => r.region === region);
  const taken = intake.data?.regions.find((r) => r.region === region);
  const sampled = taken && taken.requests_read < taken.requests;
  return (
    <>
      <Coverage range={{ from, to }} quiet />
      {names.length > 1 && (
        <p>
          <Choice name="of" options={Object.fromEntries(names.map((name) => [name, name]))} chosen={region} />
        </p>
      )}
      <Panel
        id="model"
        title={`In the model of ${region}`}
        note={
          model?.start &&
          model.end &&
          !model.unknown &&
          `${period(rangeOf({ start: model.start, end: model.end }))} · ${bytes(model.bytes)}, sent as ${bytes(model.link_bytes)} · shares of trees and of keys are estimates`
        }
        tools={<Choice name="sort" options={orders} />}
      >
        <Await answer={models}>{() => model && <Services costs={model} more={parts} />}</Await>
      </Panel>
      <Panel
        id="intake"
        title={`At the intake of ${region}`}
        tools={sender && <a href={here({ sender: "" })}>Show all services</a>}
        note={
          intake.data &&
          taken &&
          !taken.unknown &&
          `${period({ from: seconds(intake.data.from), to: seconds(intake.data.to) })} · ${bytes(taken.bytes)} of spans before compression · ${
            sampled
              ? `estimated from ${whole(taken.requests_read)} of about ${plural(taken.requests, "request")}`
              : plural(taken.requests, "request")
          }`
        }
      >
        <Await answer={intake}>
          {() =>
            taken && (
              <>
                {taken.gaps.map((gap) => (
                  <Notice level="warn">Requests may be missing: {gap.why}.</Notice>
                ))}
                <Services costs={taken} />
              </>
            )
          }
        </Await>
      </Panel>
    </>
  );
}

const orders = { "": "All", attributes: "Attributes", trees: "Trees", names: "Names", profiles: "Profiles" };

const parts = (["Attributes", "Trees", "Names", "Profiles"] as const).map((title): Column<ServiceCost> => {
  const by = (s: ServiceCost) => s.parts?.[title.toLowerCase() as Lowercase<typeof title>] ?? 0;
  return { title, cell: (s) => bytes(by(s)), minor: true };
});

interface Props {
  costs: Costs;
  more?: Column<ServiceCost>[];
}

function Services({ costs, more = [] }: Props) {
  if (costs.unknown) return <Notice level="warn">There are no figures, because {costs.unknown}.</Notice>;
  if (costs.services.length === 0) return <Empty>No service has any bytes.</Empty>;
  const name = (s: ServiceCost) => (
    <span class="line">
      <a href={link("service", about(s.service))}>
        <Name name={s.service} />
      </a>
      {s.gave_up && <Badge kind="coarsened" title={`It gave up ${s.gave_up.join(", ")}, and would have taken more`} />}
    </span>
  );
  const keys = (s: ServiceCost) => s.keys.map((k) => `${k.key} ${bytes(k.bytes)}`);
  return (
    <>
      <Table
        rows={costs.services}
        columns={[
          { title: "Service", kind: "name", by: (s) => s.service, cell: name },
          {
            title: "Share",
            by: (s) => s.bytes,
            cell: (s) => <Meter share={s.bytes / costs.bytes}>{percent(s.bytes / costs.bytes)}</Meter>,
          },
          { title: "Bytes", by: (s) => s.bytes, cell: (s) => bytes(s.bytes) },
          ...more,
          {
            title: "Largest keys",
            kind: "name",
            cell: (s) =>
              s.gave_up && s.keys.length === 0 ? (
                <a href={here({ sender: s.service })}>See its keys at intake</a>
              ) : (
                s.keys.slice(0, 3).map((k) => (
                  <span class="line" title={keys(s).join("\n")}>
                    <Name name={k.key} /> <span class="muted">{bytes(k.bytes)}</span>
                  </span>
                ))
              ),
          },
        ]}
      />
      <Omitted count={costs.other_services} noun="service" why={`with ${bytes(costs.other_bytes)} in all`} />
    </>
  );
}
