import { render, type FunctionComponent } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import type { Status } from "./answers";
import { get, isBusy, longestWait } from "./api";
import { clock, seconds } from "./format";
import { AttributesPage } from "./pages/attributes";
import { CostsPage } from "./pages/costs";
import { Overview } from "./pages/overview";
import { ProfilePage } from "./pages/profile";
import { SearchPage } from "./pages/search";
import { ServicePage } from "./pages/service";
import { TracePage } from "./pages/trace";
import { Traces } from "./pages/traces";
import { TreesPage } from "./pages/trees";
import { ValuesPage } from "./pages/values";
import { Header } from "./parts/header";
import { Notice } from "./parts/panel";
import { SignedIn } from "./parts/user";
import { cameBack, page, param, useNavigation, visit, type Page } from "./url";
import { deliveries, progress, rangeProblem, ViewContext, viewOf, type Anchor } from "./view";
import "uplot/dist/uPlot.min.css";
import "./style.css";

interface Kind {
  title: string;
  Body: FunctionComponent;
  /** Whether it follows new windows. The others stay as they are while they are read. */
  live?: boolean;
  /** Whether it shows real traces. Those come at any moment, so asking the same again must ask the center again. */
  real?: boolean;
}

const pages: Record<Page, Kind> = {
  "": { title: "Overview", Body: Overview, live: true },
  service: { title: "Service", Body: ServicePage, live: true },
  trees: { title: "Call trees", Body: TreesPage },
  attributes: { title: "Attributes", Body: AttributesPage },
  values: { title: "By value", Body: ValuesPage },
  profile: { title: "Profile", Body: ProfilePage },
  costs: { title: "Costs", Body: CostsPage },
  traces: { title: "Traces", Body: Traces, real: true },
  search: { title: "Search", Body: SearchPage, real: true },
  trace: { title: "Trace", Body: TracePage, real: true },
};

const pollSeconds = 3;
/** Seconds that an answer may take before the page says that it waits. */
const slowSeconds = 15;

interface Heard {
  status?: Status;
  error?: string;
  /** Seconds since the center last answered. */
  silence: number;
}

function useStatus() {
  const [state, setState] = useState<Heard>({ silence: 0 });
  useEffect(() => {
    let [timer, heardAt] = [0, 0];
    const poll = async () => {
      try {
        if (!document.hidden || !timer) {
          setState({ status: await get<Status>("status", AbortSignal.timeout(10_000)), silence: 0 });
          heardAt = Date.now();
        }
      } catch (e) {
        setState((old) => ({ ...old, error: (e as Error).message }));
      }
      setState((old) => ({ ...old, silence: Math.round((Date.now() - heardAt) / 1000) }));
      timer = setTimeout(() => void poll(), pollSeconds * 1000);
    };
    void poll();
    return () => clearTimeout(timer);
  }, []);
  return state;
}

/** The anchor of each step in the history. */
const anchors = new Map<number, Anchor & { place: string }>();

/** Keeps the moment as of which the page is shown. It moves on another page, on a refresh, and as a live page's windows come. */
function useAnchor(status: Status, refreshes: number, { live, real }: Kind): Anchor {
  const asked = [refreshes, real && visit()];
  const place = [page(), ...asked, ...["service", "last", "from", "to", "region"].map(param)].join("\n");
  const stamp = [status.now, ...asked].join();
  const fresh = { status, place, stamp, opened: stamp, refreshes };
  const anchor = useRef(fresh);
  const { window, last, to } = viewOf(status, fresh);
  const waited = seconds(status.now) - seconds(anchor.current.status.now);
  const delivered = deliveries(status) !== deliveries(anchor.current.status);
  const filled = !last && delivered && progress(status, to) !== progress(anchor.current.status, to);
  const due = filled || (live && waited >= (delivered ? window / 4 : window));
  if (place !== anchor.current.place) {
    // Back shows a page as it was left. With a new end to its range, a list of traces would have others.
    const left = anchors.get(visit());
    anchor.current = !live && cameBack() && left?.place === place ? left : fresh;
  } else if (due && !isBusy()) {
    anchor.current = { ...fresh, opened: live ? anchor.current.opened : stamp };
  }
  anchors.set(visit(), anchor.current);
  return anchor.current;
}

function Shell({ status, error, silence }: Heard & { status: Status }) {
  const kind = pages[page()] ?? pages[""];
  const { title, Body, live } = kind;
  const [refreshes, setRefreshes] = useState(0);
  const anchor = useAnchor(status, refreshes, kind);
  const view = { ...viewOf(status, anchor), silence };
  const problem = rangeProblem(view);
  document.title = [param("service"), title, "tracefold"].filter(Boolean).join(" · ");
  return (
    <ViewContext.Provider value={view}>
      <Header
        all={status.regions}
        asOf={live ? undefined : seconds(anchor.status.now)}
        refresh={() => setRefreshes(refreshes + 1)}
      />
      <main>
        {error && (
          <Notice level="bad">
            {error} What you see is from {clock(seconds(status.now))} or before.
          </Notice>
        )}
        {!error && longestWait() > slowSeconds && (
          <Notice level="warn">
            The center has not answered a request for {Math.round(longestWait())} s. What you see is from{" "}
            {clock(seconds(anchor.status.now))} or before.
          </Notice>
        )}
        {problem && (
          <Notice level="warn">
            {problem} This is the last {view.last}.
          </Notice>
        )}
        <Body key={[page(), param("service"), page() === "trace" && visit()].join("\n")} />
      </main>
      <footer>
        <SignedIn />
        <a href="ui/licenses.txt">Licences</a>
      </footer>
    </ViewContext.Provider>
  );
}

function App() {
  useNavigation();
  const { status, error, silence } = useStatus();
  if (status) return <Shell status={status} error={error} silence={silence} />;
  return (
    <main>
      {error ? (
        <Notice level="bad">{error} Trying again.</Notice>
      ) : (
        <p class="empty" aria-busy="true">
          Loading…
        </p>
      )}
    </main>
  );
}

render(<App />, document.getElementById("app")!);
