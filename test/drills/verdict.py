"""Holds the record of probe.py against the promises: verdict.py RECORD [ROLLS]. It prints how much each rule had to judge, and what broke it."""
import base64, bisect, collections, json, re, sys
from hosts import unix
from probe import BACK, FAILS_AFTER, FRONT, PAY, TICK, WINDOW

DUE = 8  # a span that is acknowledged so many seconds after its window's end is still in that window's model
RING_DELAY = 1  # the ring is written behind the acknowledgement
Count = tuple[int, int]  # successes, and failures


def total(items: list[dict], times=lambda item: item["weight"]) -> Count:
    return sum(times(i) for i in items if not i["failed"]), sum(times(i) for i in items if i["failed"])


def exceeds(x: Count, y: Count) -> bool:
    return x[0] > y[0] or x[1] > y[1]


def add(rows: list[dict]) -> Count:
    return sum(r["count"] - r["errors"] for r in rows), sum(r["errors"] for r in rows)


def acked(item: dict, by: float) -> bool:
    return item.get("acked", float("inf")) < by


def read_count(a: dict, body: dict) -> tuple[Count, bool]:
    """Returns what an answer counts, and whether it says that it may lack some. A count of profiles or of PromQL has no failures."""
    marked = bool(body.get("gaps") or body.get("incomplete"))
    if a["view"] in ("sent", "received"):
        end, service = ("caller", FRONT) if a["view"] == "sent" else ("callee", BACK)
        rows = [e for e in body["edges"] + body.get("edges_without_calls", []) if e["region"] == a["region"] and e[end] == service]
        return add([e[a["view"]] for e in rows if e.get(a["view"])]), marked
    if a["view"] == "timeline":
        return add(body["timeline"]), marked
    if a["view"] == "sent in PromQL":
        return (sum(round(float(v)) for s in body["data"]["result"] for _, v in s["values"]), 0), bool(body.get("warnings")) or not body["data"]["result"]
    if a["view"] == "flame graph":
        graph = body.get("flamegraph", {})
        return (int(graph.get("total", 0)) // 10_000_000, 0), bool(a["warnings"]) or any("lacks data" in name for name in graph.get("names", []))
    counts = collections.Counter()
    for series in body.get("series", []):
        counts[any(label["value"].get("stringValue") == "error" for label in series["labels"])] += round(series.get("value", 0))
    return (counts[False], counts[True]), body.get("status") == "PARTIAL"


SUBJECTS = {
    "sent": lambda i: i["kind"] == "client", "sent in PromQL": lambda i: i["kind"] == "client", "flame graph": lambda i: i["kind"] == "profile",
    "received": lambda i: i["service"] == BACK, "timeline": lambda i: i["service"] == BACK,
    "TraceQL sums": lambda i: "tenant" in i["values"], "live": lambda i: "tenant" in i["values"],
    "TraceQL models": lambda i: i["values"].get("tenant") == "bolt",
    "TraceQL rings": lambda i: i["values"].get("tenant") == "acme" and i["values"]["lane"] == "a",
}
# These come from the sums, so in the end they are exact whatever the marks say.
EXACT = ("sent", "sent in PromQL", "timeline", "TraceQL sums", "flame graph")


class Verdict:
    def __init__(self, record: dict) -> None:
        self.record, self.items = record, sorted(record["items"], key=lambda i: i["end"])
        self.ends, self.traces = [i["end"] for i in self.items], collections.defaultdict(list)
        for item in self.items:
            self.traces[item.get("trace")].append(item)
        self.seen, self.broken = collections.defaultdict(collections.Counter), collections.defaultdict(list)

    def between(self, start: float, end: float) -> list[dict]:
        return self.items[bisect.bisect(self.ends, start):bisect.bisect(self.ends, end)]

    def subject(self, a: dict, start: float, end: float) -> list[dict]:
        return [i for i in self.between(start, end) if i["region"] == a["region"] and SUBJECTS[a["view"]](i)]

    def fail(self, rule: str, a: dict, text: str) -> None:
        self.broken[f"{a['view']}: {rule}"].append(f"{text}; {a['center']}{a['path']} at {a['asked']:.1f} gave {a['status']} {a['warnings']} {a['body'][:600]}")

    def answer(self, a: dict) -> None:
        searches = a["view"] in ("search", "TraceQL search", "TraceQL structure", "Tempo trace")
        # Grafana's APIs give an error with the reasons in place of an empty answer that may lack data.
        explained = a["status"] in (400, 404, 422) and (a["view"].startswith(("TraceQL", "Tempo", "flame"))) and bool(a["body"].strip())
        if a["status"] != 200:
            self.seen[a["view"]][f"status {a['status']}"] += 1
            if a["status"] not in (0, 503) and not explained:
                self.fail("the status is not documented", a, "")
            elif a.get("final") and a["view"] in EXACT and any(acked(i, a["asked"]) for i in self.subject(a, a["start"], a["end"])):
                self.fail("no answer after the faults", a, "")
        else:
            (self.search if searches else self.live if a["view"] == "live" else self.count)(a, json.loads(a["body"]))

    def count(self, a: dict, body: dict) -> None:
        (got, marked), items = read_count(a, body), self.subject(a, a["start"], a["end"])
        if a["view"] == "sent in PromQL":
            items = [dict(i, failed=False) for i in items]
        # A join only names a span's caller, so all that was received is there unless the region only counted some.
        exact = a.get("final") and (not marked or a["view"] in EXACT or a["view"] == "received" and '"counted-only"' not in a["body"])
        due = a["asked"] - RING_DELAY if exact or a["view"] == "TraceQL rings" else min(a["asked"] - RING_DELAY, a["end"] + DUE)
        low, high = total([i for i in items if acked(i, due)]), total([i for i in items if i["tries"] and i["tries"][0] < a["answered"]])
        self.seen[a["view"]]["exact" if exact else "marked" if marked else "unmarked"] += 1
        if exceeds(got, high) and "estimate" not in body.get("message", ""):
            self.fail("more than was sent", a, f"{got} of at most {high}")
        elif exceeds(low, got) and (exact or not marked):
            self.fail("less than was acknowledged", a, f"{got} of at least {low}")
        elif a["view"] == "received" and exact and not marked and any(e["caller"] != FRONT and e.get("received", {}).get("count") for e in body["edges"] if e["region"] == a["region"]):
            self.fail("a caller is missing, with no mark", a, "")

    def live(self, a: dict, body: dict) -> None:
        """A tick may count each try of a request. Unless a warning names its time, it has what ended and was acknowledged in it."""
        ticks = collections.defaultdict(lambda: [0, 0])
        for series in body["data"]["result"]:
            for at, value in series["values"]:
                ticks[at][series["metric"].get("status_code") == "STATUS_CODE_ERROR"] += round(float(value))
        warned = [(unix(m[1]), unix(m[2])) if (m := re.search(r"from (\S+Z) to (\S+Z)", w)) else (0, float("inf")) for w in body.get("warnings", [])]
        for end in range(a["start"] + TICK, a["end"] + 1, TICK):
            # A point needs the next tick too, so one that is left out may have that tick's warning.
            items, marked = self.subject(a, end - TICK, end), any(start - TICK * (end not in ticks) < end <= stop for start, stop in warned)
            if end not in ticks and end > a["asked"] - 15:  # a graph ends 5 to 10 s ago
                continue
            got, high = tuple(ticks[end]), total(items, lambda i: sum(t < a["answered"] for t in i["tries"]))
            low = total([i for i in items if acked(i, end - 0.5)])
            self.seen["live"]["marked" if marked else "unmarked"] += 1
            if exceeds(got, high):
                self.fail("more than was sent", a, f"the tick to {end} has {got} of at most {high}")
            elif exceeds(low, got) and not marked:
                self.fail("less than was acknowledged", a, f"the tick to {end} has {got} of at least {low}; warnings {body.get('warnings')}")

    def search(self, a: dict, body: dict) -> None:
        """No result is invented, and an answer that claims to be complete has all that was acknowledged before it was asked for."""
        due = a["asked"] - RING_DELAY
        if a["view"] == "Tempo trace":
            ids = [s["spanId"] for r in body["trace"]["resourceSpans"] for scope in r["scopeSpans"] for s in scope["spans"]]
            got, spans = [i if len(i) == 16 else base64.b64decode(i).hex() for i in ids], self.traces[a["trace"]]
            may, must = {s["id"] for s in spans}, {s["id"] for s in spans if acked(s, min(due, s["end"] + 15))}
            complete = body.get("status") != "PARTIAL"
        else:
            got = [t.get("trace_id", t.get("traceID")).zfill(32) for t in body.get("traces", [])]
            matches = [i for i in self.between(a["start"], a["end"]) if i["values"].get(a["key"]) == a["value"] and i["region"] == a["region"]]
            may = {i["trace"] for i in matches}
            must = {i["trace"] for i in matches if all(acked(s, due) for s in (self.traces[i["trace"]] if a["view"] == "TraceQL structure" else [i]))}
            complete = body["complete"] if a["view"] == "search" else "tracefold.warning" not in a["body"]
            if a["view"] == "search" and not complete and not body["notes"]:
                self.fail("not complete, and no note says why", a, "")
        self.seen[a["view"]][("complete" if complete else "marked") + (", found" if got else ", empty")] += 1
        if set(got) - may or len(set(got)) < len(got):
            self.fail("a result is invented or repeated", a, f"{got}")
        elif complete and must - set(got):
            self.fail("complete, but lacks what was acknowledged", a, f"{must - set(got)}")

    def remote_write(self) -> None:
        """Each counter rises to just what was sent, and has a sample for each window that has spans."""
        series = collections.defaultdict(list)
        for i in self.items:
            if i["kind"] != "profile":
                series[i["region"], i["service"], "SPAN_KIND_" + i["kind"].upper(), "STATUS_CODE_" + ("ERROR" if i["failed"] else "UNSET")].append(i)
        samples = {tuple(s["metric"][k] for k in ("region", "service_name", "span_kind", "status_code")): {t: float(v) for t, v in s["values"]} for s in self.record["samples"]}
        for labels in series.keys() | samples.keys():
            values, items = samples.get(labels, {}), series[labels]
            counts, ends = list(values.values()), {int(i["end"]) // WINDOW * WINDOW + WINDOW for i in items if acked(i, i["end"] + DUE)}
            self.seen["remote write"]["samples"] += len(values)
            short = [end for end in values if values[end] < sum(acked(i, end + DUE) and i["end"] < end for i in items) and not self.marked(labels[0], end)]
            if counts != sorted(counts) or counts[-1:] != [len(items)] or ends - values.keys() or short:
                self.broken["remote write"].append(f"{labels}: {len(items)} were sent; no samples at {ends - values.keys()}; short at {short}; {values}")

    def marked(self, region: str, end: float) -> bool:
        return any(w["region"] == region and unix(w["end"]) == end and w["incomplete"] for w in self.record["windows"])

    def pages(self) -> None:
        """The planted failure pages once, and not before it began."""
        began = self.record["began"] + FAILS_AFTER
        posts = [p for p in self.record["pages"] if p["labels"].get("service") == PAY and p["labels"].get("measure") == "errors"]
        alerts = {json.dumps([p["labels"], p["startsAt"]], sort_keys=True) for p in posts}
        self.seen["pages"].update({"posts of the planted failure": len(posts), "seconds until its first": round(posts[0]["at"] - began) if posts else 0,
                                   "other services paged": len({p["labels"].get("service") for p in self.record["pages"]} - {PAY})})
        if self.items[-1]["end"] > began and (len(alerts) != 1 or posts[0]["at"] < began or any(unix(p["endsAt"]) < p["at"] for p in posts)):
            self.broken["a failure pages once, and fires while it lasts"].append(f"{alerts}")

    def roll(self, roll: dict) -> None:
        """A region acknowledges throughout its rolling restart."""
        times = sorted([roll["start"], roll["end"], *(at for region, at in self.record["acks"] if region == roll["group"] and roll["start"] < at < roll["end"])])
        if roll["group"] != "center":
            self.seen["rolling restart"][f"longest pause in {roll['group']}, ms"] = round(1000 * (pause := max(b - a for a, b in zip(times, times[1:]))))
            if pause >= 2.5:
                self.broken["a rolling restart is no outage"].append(f"{roll}: no acknowledgement for {pause:.1f} s")

    def judge(self, rolls: list[dict]) -> None:
        for a in self.record["answers"]:
            self.answer(a)
        for roll in rolls:
            self.roll(roll)
        self.remote_write()
        self.pages()
        if untaken := [i for i in self.items if "acked" not in i]:
            self.broken["every request is taken in the end"].append(f"{len(untaken)} spans and profiles were not")


if __name__ == "__main__":
    verdict = Verdict(json.load(open(sys.argv[1])))
    verdict.judge([json.loads(line) for name in sys.argv[2:] for line in open(name)])
    print(len(verdict.items), "spans and profiles,", len(verdict.record["answers"]), "answers")
    for view, seen in sorted(verdict.seen.items()):
        print(f"{view}: {dict(sorted(seen.items()))}")
    for rule, texts in sorted(verdict.broken.items()):
        print(f"BROKEN {len(texts)} times: {rule}", *(t[:1500] for t in texts[::1 + len(texts) // 4]), sep="\n    ")
    sys.exit(bool(verdict.broken))
