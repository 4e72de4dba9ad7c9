// The live counts: provisional figures of the time that no window has yet. They are never added to an exact one.
import { useEffect, useState } from "preact/hooks";
import type { Answers } from "../answers";
import { get } from "../api";
import { clock, errorRate, few, percent, seconds, whole } from "../format";
import { about, encode, link, param, params, type Params } from "../url";
import { useView } from "../view";
import { Badge, Empty, Omitted, Panel } from "./panel";
import { Table } from "./table";

export const aboutLive =
  "Counted as spans arrive, ahead of their window. A span that is sent again counts again, so the exact figures may differ.";

/** Follows a route at each poll of the center, while the range reaches the present and has no filter that the live counts lack. */
export function useLive<R extends "live" | "failing">(route: R, more?: Params): Answers[R] | undefined {
  const { now, to, last, silence } = useView();
  const asked = !!more && (!!last || to >= now) && params("where").length === 0;
  const url = asked ? route + encode({ region: param("region"), ...more }) : "";
  const [state, setState] = useState<{ url: string; data?: Answers[R] }>();
  const [asking, setAsking] = useState(now);
  // An answer that takes longer than a poll must not be given up for the next.
  const [waiting, setWaiting] = useState(false);
  if (!waiting && asking !== now) setAsking(now);
  useEffect(() => {
    if (!url) return;
    const stop = new AbortController();
    setWaiting(true);
    void get<Answers[R]>(url, AbortSignal.any([stop.signal, AbortSignal.timeout(10_000)]))
      .catch(() => undefined)
      .then((data) => {
        if (stop.signal.aborted) return;
        setState({ url, data });
        setWaiting(false);
      });
    return () => stop.abort();
  }, [url, asking]);
  // What is old must not pass for live.
  return state?.url === url && silence < 15 ? state.data : undefined;
}

export function FailingNow() {
  const answer = useLive("failing", {});
  if (!answer?.judged) return null;
  const { failing, omitted, unknown } = answer;
  return (
    <Panel
      id="failing"
      title="Just begun to fail"
      note="By the live counts of the last three minutes, which come every 5 s."
      tools={
        <>
          {unknown.length > 0 && <Badge kind="incomplete">unknown in {few(unknown)}</Badge>}
          <Badge kind="provisional" title={aboutLive} />
        </>
      }
    >
      {failing.length === 0 ? (
        <Empty>No service has clearly begun to fail{unknown.length > 0 && ", in the counts that have come"}.</Empty>
      ) : (
        <Table
          rows={failing}
          size={8}
          columns={[
            {
              title: "Service",
              kind: "text",
              cell: (f) => (
                <a class="cut short" href={link("service", about(f.service))} title={f.service}>
                  {f.service}
                </a>
              ),
            },
            { title: "Since", kind: "text", cell: (f) => `about ${clock(seconds(f.start))}` },
            { title: "Where", kind: "text", cell: (f) => few(f.regions) },
            {
              title: "Error rate",
              kind: "name",
              cell: (f) => (
                <>
                  {f.before.count > 0 && `${percent(errorRate(f.before))} → `}
                  <b class="up">{percent(errorRate(f.since))}</b>{" "}
                  <span class="muted">
                    {whole(f.since.errors)} of {whole(f.since.count)} requests
                  </span>
                </>
              ),
            },
          ]}
        />
      )}
      <Omitted count={omitted} noun="service" why="with fewer failures" />
    </Panel>
  );
}
