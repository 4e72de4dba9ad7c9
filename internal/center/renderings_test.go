package center_test

import (
	"testing"

	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

const (
	httpTo   = " http.request.method=GET server.address="
	grpcTo   = " rpc.grpc.status_code=0 server.address="
	onOrders = " messaging.system=kafka messaging.destination.name=orders messaging.operation"
	postgres = " db.system.name=postgresql db.namespace=app server.address=pg"
	scope    = " " + span.KeyScopeName + "="
)

// request is one that shop serves, and that starts the trace.
func (e *event) request() *span.Span {
	e.served("shop", false)
	return e.span(nil, 0, 900, false, "shop home server")
}

// call is one from shop that arrives. The client's text is without its service.
func (e *event) call(parent *span.Span, from int, failed bool, client, callee string) *span.Span {
	e.arrived("shop", callee, failed, e.took+10, e.took)
	c := e.span(parent, from, from+e.took+10, failed, "shop "+client)
	e.span(c, from+5, from+5+e.took, failed, callee+" serve server")
	return c
}

// refused is a call from shop that never arrives.
func (e *event) refused(parent *span.Span, from int, client, callee string) *span.Span {
	e.called("shop>"+callee, true)
	return e.span(parent, from, from+100, true, "shop "+client)
}

// message is one that mail takes from the topic.
func (e *event) message(parent *span.Span, from int, failed bool, text string) *span.Span {
	e.called("orders>mail", failed)
	e.served("mail", failed)
	return e.span(parent, from, from+e.took, failed, text)
}

func (e *event) publish() *span.Span {
	e.called("shop>orders", false)
	return e.span(e.request(), 1, 5, false, "shop send producer"+onOrders+".type=send")
}

// unsent stands for a span that went nowhere, or to another system.
var unsent = &span.Span{ID: 1 << 40}

func answers(client, callee string) func(*event) {
	return func(e *event) { e.call(e.request(), 10, e.failed, client, callee) }
}

func isDown(client string) rendering {
	return rendering{before: answers(client, "bank"), draw: func(e *event) { e.refused(e.request(), 10, client, "bank") }}
}

func fetchesAToken(client string) rendering {
	return rendering{before: answers(client, "bank"), draw: func(e *event) {
		e.call(e.refused(e.request(), 10, client, "bank"), 11, false, "GET client"+httpTo+"auth", "auth")
	}}
}

func wraps(outer, inner string) func(*event) {
	return func(e *event) {
		e.call(e.span(e.request(), 9, 21+e.took, e.failed, "shop "+outer), 10, e.failed, inner, "bank")
	}
}

// wrapsSlowly is a call to a host that sends no spans, whose wrapper goes on to read the response.
func wrapsSlowly(outer, inner, host string) rendering {
	return rendering{draw: func(e *event) {
		e.called("shop>"+host, e.failed)
		e.span(e.span(e.request(), 9, 30+e.took, e.failed, "shop "+outer), 10, 20+e.took, e.failed, "shop "+inner)
	}}
}

// sideCall is a call to a host that sends no spans, which first fetches a token from another.
func sideCall(ends int, client, host string) rendering {
	return rendering{draw: func(e *event) {
		e.called("shop>maps.example", e.failed)
		e.called("shop>"+host, false)
		outer := e.span(e.request(), 10, 800, e.failed, "shop GET client url.path=/route"+httpTo+"maps.example")
		e.span(outer, 11, ends, false, "shop "+client+" url.path=/token server.address="+host)
	}}
}

// underAnEndedRequest is a request, and more that another library traces under it once it has ended.
func underAnEndedRequest(states, path string, starts ...int) rendering {
	const get = "bank GET server http.request.method=GET "
	return rendering{draw: func(e *event) {
		e.served("bank", false)
		first := e.span(nil, 0, 10, false, get+states+scope+"http")
		for _, start := range starts {
			e.served("bank", e.failed)
			e.span(first, start, start+10, e.failed, get+"url.path="+path+scope+"other")
		}
	}}
}

// besideANamesake is a page's two requests. One calls an outside host whose name begins with that of the other's service.
func besideANamesake(service, client, server string, ends int) rendering {
	return rendering{draw: func(e *event) {
		e.called("shop>"+service+".partner.example", e.failed)
		e.span(e.request(), 10, 200, e.failed, "shop GET client"+client+httpTo+service+".partner.example")
		e.called("(caller not seen)>"+service, false)
		e.served(service, false)
		e.withRoot = e.span(unsent, 20, ends, false, service+" page server"+server)
	}}
}

// throughAnUnseenRegion is a trace that comes from a region which sends nothing. One of shop's calls to bank is answered there,
// and something there calls bank here. Other traces stay here.
func throughAnUnseenRegion(procedure string, begins int) rendering {
	const client = "Bank/Pay client rpc.method=Pay" + grpcTo + "bank.prod.svc"
	return rendering{mayBeProxied: true, before: answers(client, "bank"), draw: func(e *event) {
		e.called("(caller not seen)>shop", false)
		e.served("shop", false)
		e.called("shop>bank", false)
		e.span(e.span(&span.Span{ID: 1 << 41}, 0, 120, false, "shop home server"), 10, 110, false, "shop "+client)
		e.called("(caller not seen)>bank", e.failed)
		e.served("bank", e.failed)
		e.span(unsent, begins, begins+e.took, e.failed, "bank serve server rpc.method="+procedure)
	}}
}

// failsToPoll is a message, and a poll that brings none and may fail.
func failsToPoll(states string) rendering {
	return rendering{draw: func(e *event) {
		e.message(nil, 0, false, "mail process consumer"+onOrders+"=process")
		e.span(nil, 100, 120, e.failed, "mail poll consumer"+states+onOrders+"=receive")
	}}
}

func retries(wrapper, try string) rendering {
	return rendering{before: answers(try, "bank"), draw: func(e *event) {
		w := e.span(e.request(), 1, 800, e.failed, "shop "+wrapper)
		e.refused(w, 10, try, "bank")
		e.refused(w, 200, try, "bank")
		e.call(w, 400, e.failed, try, "bank")
		e.client["shop>bank"] = append(e.client["shop>bank"], 100, 100)
	}}
}

// polls takes up to three messages at a time, or none.
func polls(kind, operation string) rendering {
	draw := func(e *event) {
		poll := e.span(nil, 0, 4, false, "mail poll "+kind+onOrders+operation+"=receive")
		for i := range e.took % 4 {
			e.message(poll, 5+100*i, e.failed && i == 0, "mail process consumer"+onOrders+operation+"=process")
		}
	}
	return rendering{before: draw, draw: draw}
}

func twoServerSpans(inner string) rendering {
	return rendering{bugs: bugs{"by span": apartInOneProcess}, draw: func(e *event) {
		e.arrived("shop", "bank", e.failed, e.took+10, e.took)
		c := e.span(e.request(), 10, 20+e.took, e.failed, "shop GET client"+httpTo+"bank")
		e.span(c, 15, 15+e.took, e.failed, "bank GET server"+scope+"http")
		e.span(c, 16, 14+e.took, e.failed, "bank "+inner+" server"+scope+"framework")
	}}
}

// failsOverHTTP is an RPC whose errors come in responses with the status 200.
func failsOverHTTP(outer, inner string) func(*event) {
	return func(e *event) {
		wraps(outer, inner)(e)
		e.spans[2].Status = span.StatusUnset
	}
}

// mapsInSteps is a mapper's span that may fail by itself, over so many queries. Its driver traces each step, and first tries in vain to do without preparing.
func mapsInSteps(queries int) func(*event) {
	return func(e *event) {
		mapper := e.span(e.request(), 10, 90, e.failed, "shop find client"+postgres+scope+"orm")
		for n := range queries {
			e.called("shop>app@pg", e.failed && n == 0)
			for i, step := range []string{"reset client", "try client db.statement=A", "prepare client db.statement=A", "run client db.statement=A", "rows client"} {
				e.span(mapper, 11+20*n+2*i, 12+20*n+2*i, i == 1, "shop "+step+postgres+scope+"driver")
			}
		}
	}
}

// underAQuery is a call to another service that has a query's context.
func underAQuery(from, queryEnds int) rendering {
	return rendering{draw: func(e *event) {
		e.called("shop>app@pg", e.failed)
		e.call(e.span(e.request(), 10, queryEnds, e.failed, "shop SELECT client"+postgres), from, false, "GET client"+httpTo+"auth", "auth")
	}}
}

// behindAGateway is a call to bank, and one through the same gateway to something that sends no spans.
func behindAGateway(toBank, toOther string) rendering {
	return rendering{before: answers(toBank, "bank"), draw: func(e *event) {
		e.call(e.request(), 10, false, toBank, "bank")
		e.called("shop>gateway", e.failed)
		e.span(e.spans[0], 200, 210+e.took, e.failed, "shop "+toOther)
	}}
}

func fetchesBoth(e *event) {
	e.call(e.request(), 10, false, "fetch client", "bank")
	e.called("shop>(callee not seen)", e.failed)
	e.span(e.spans[0], 200, 210+e.took, e.failed, "shop fetch client")
}

func servesBoth(e *event) {
	e.failed = false
	behindAGateway("GET client"+httpTo+"gateway", "GET client"+httpTo+"gateway").draw(e)
}

// guessed is a rendering whose spans cannot tell that its calls were meant for bank.
func guessed(r rendering) rendering {
	r.guess = "shop>bank"
	return r
}

// bugs has the cuttings under which the number of calls or requests is wrong, by name, or "" for all. Each marks the open bug that shows.
type bugs map[string]func(*testing.T)

// onlyMarked is for a wrong number that is no open bug, since its edge has a doubt and its exact counts are right.
var onlyMarked func(*testing.T)

// under reports whether a number is wrong under a cutting, and returns the mark of any open bug.
func (b bugs) under(how string) (mark func(*testing.T), wrong bool) {
	if mark, wrong = b[""]; !wrong {
		mark, wrong = b[how]
	}
	return mark, wrong
}

func whenApart(bug func(*testing.T)) bugs {
	return bugs{"by region": bug, "by process": bug, "by span": bug}
}

func apartBehindAProxy(t *testing.T) { testenv.KnownBug(t, "W30", `caller not seen\)>bank`) }

func apartInOneProcess(t *testing.T) { testenv.KnownBug(t, "W31", `(edges|requests served)\s+got`) }

func takenForTwoCalls(t *testing.T) { testenv.KnownBug(t, "W202", `edges\s+got`) }

var renderings = map[string]rendering{
	"HTTP":                                 {draw: answers("GET client"+httpTo+"bank", "bank")},
	"RPC at an address":                    {draw: answers("Bank/Pay client"+grpcTo+"10.0.0.7", "bank")},
	"a client with no peer":                {draw: answers("GET client", "bank")},
	"RPC over HTTP":                        {draw: wraps("Bank/Pay client"+grpcTo+"bank", "POST client"+httpTo+"bank")},
	"an SDK over HTTP":                     {draw: wraps("pay client peer.service=bank", "POST client"+httpTo+"pay.example")},
	"a balancer over HTTP":                 {draw: wraps("GET client"+httpTo+"bank", "GET client"+httpTo+"10.0.0.7")},
	"a longer name below":                  {draw: wraps("GET client"+httpTo+"bank", "GET client"+httpTo+"bank.prod.svc")},
	"an alias below":                       {draw: wraps("Bank/Pay client"+grpcTo+"bank", "POST client"+httpTo+"pay.example")},
	"an RPC that fails over a longer name": {draw: failsOverHTTP("Bank/Pay client rpc.grpc.status_code=14 peer.service=bank", "POST client"+httpTo+"bank.prod.svc")},
	"an RPC with no peer that fails":       {draw: failsOverHTTP("Bank/Pay client rpc.grpc.status_code=13", "POST client"+httpTo+"bank")},
	"a slow wrapper over an alias": {draw: func(e *event) {
		e.call(e.span(e.request(), 9, 30+e.took, e.failed, "shop pay client"+httpTo+"bank"), 10, e.failed, "GET client"+httpTo+"pay.example", "bank")
	}},
	"a slow wrapper over a host in its domain": wrapsSlowly("GetObject client"+httpTo+"s3.example", "GET client"+httpTo+"bucket.s3.example", "bucket.s3.example"),
	"a slow wrapper over the same path":        wrapsSlowly("route client url.full=https://maps/route"+httpTo+"maps", "GET client url.full=https://lb.example/route"+httpTo+"lb.example", "lb.example"),
	"a slow token for an outside host": {draw: func(e *event) {
		e.called("shop>maps.example", e.failed)
		e.called("shop>login.example", false)
		e.span(e.span(e.request(), 10, 800, e.failed, "shop GET client"+httpTo+"maps.example"), 11, 500, false, "shop POST client"+httpTo+"login.example")
	}},
	"retries at a host in the wrapper's domain": {draw: func(e *event) {
		w := e.span(e.request(), 10, 210, e.failed, "shop GetObject client"+httpTo+"s3.example")
		e.called("shop>bucket.s3.example", true)
		e.span(w, 20, 40, true, "shop GET client"+httpTo+"bucket.s3.example")
		e.called("shop>bucket.s3.example", e.failed)
		e.span(w, 180, 200, e.failed, "shop GET client"+httpTo+"bucket.s3.example")
	}},
	"a side call that outlives its call": {draw: func(e *event) {
		e.called("shop>pay.example", false)
		e.called("shop>login.example", false)
		e.span(e.span(e.request(), 10, 110, false, "shop GET client"+httpTo+"pay.example"), 60, 150, false, "shop GET client"+httpTo+"login.example")
	}},
	"HTTP retries":   retries("pay client"+httpTo+"bank", "GET client"+httpTo+"bank"),
	"Thrift retries": retries("pay client rpc.method=Pay server.address=bank", "Bank/Pay client rpc.method=Pay server.address=bank"),

	"a token for a dead callee":              fetchesAToken("Bank/Pay client" + grpcTo + "bank"),
	"a token for a call with no status code": fetchesAToken("pay client peer.service=bank"),
	"a token for a call with no peer":        fetchesAToken("Bank/Pay client rpc.grpc.status_code=14"),
	"a token for a live callee": {draw: func(e *event) {
		e.called("shop>login.example", false)
		e.span(e.call(e.request(), 10, e.failed, "GET client"+httpTo+"bank", "bank"), 11, 14, false, "shop POST client"+httpTo+"login.example")
	}},
	"a token for an outside host whose call states only its peer": {bugs: bugs{"": onlyMarked}, draw: func(e *event) {
		e.called("shop>maps", false)
		e.called("shop>login.example", false)
		e.span(e.span(e.request(), 10, 800, false, "shop route client peer.service=maps"), 11, 15, false, "shop POST client"+httpTo+"login.example")
	}},
	"a token from its usual path, for a call that states only its peer": {bugs: bugs{"by span": onlyMarked}, draw: func(e *event) {
		e.called("shop>maps", e.failed)
		e.called("shop>login.example", false)
		e.span(e.span(e.request(), 10, 800, e.failed, "shop route client peer.service=maps"), 11, 15, false, "shop POST client url.full=https://login.example/oauth2/token?v=2"+httpTo+"login.example")
	}},
	"an SDK that states only its peer, and reads a long response": {draw: func(e *event) {
		e.called("shop>cdn.example", e.failed)
		e.span(e.span(e.request(), 10, 800, e.failed, "shop download client peer.service=files"), 11, 15, e.failed, "shop GET client url.path=/tokens.csv"+httpTo+"cdn.example")
	}},
	"an SDK that states only its peer, and fetches a token from it": {draw: func(e *event) {
		e.called("shop>login.example", e.failed)
		e.span(e.span(e.request(), 10, 90, e.failed, "shop login client peer.service=auth"), 11, 80, e.failed, "shop POST client url.path=/token"+httpTo+"login.example")
	}},
	"a token from a local agent": {draw: func(e *event) {
		e.called("shop>maps.example", e.failed)
		e.called("shop>localhost:8200", e.failed)
		e.span(e.span(e.request(), 10, 10*e.took, e.failed, "shop GET client"+httpTo+"maps.example"), 11, 15, e.failed, "shop GET client"+httpTo+"localhost:8200")
	}},
	"a balancer that reads a long response": {draw: func(e *event) {
		e.call(e.span(e.request(), 9, 800, e.failed, "shop pay client"+httpTo+"bank"), 10, e.failed, "GET client"+httpTo+"10.0.0.7", "bank")
	}},
	"a balancer that reads a long response from an alias": {draw: func(e *event) {
		e.call(e.span(e.request(), 9, 800, e.failed, "shop GET client"+httpTo+"pay.example"), 10, e.failed, "GET client"+httpTo+"10.0.0.7", "bank")
	}},
	"a balancer that reads a long response from an outside host": {draw: func(e *event) {
		e.called("shop>10.0.0.7", e.failed)
		e.span(e.span(e.request(), 9, 800, e.failed, "shop GET client"+httpTo+"files.example"), 10, 10+e.took, e.failed, "shop GET client"+httpTo+"10.0.0.7")
	}},
	"a token from an address":                  sideCall(15, "POST client http.request.method=POST", "10.0.0.7"),
	"a token from another path at an address":  sideCall(15, "GET client http.request.method=GET", "10.0.0.7"),
	"a token that takes most of its call":      sideCall(780, "POST client http.request.method=POST", "login.example"),
	"a token that differs only in its address": sideCall(780, "GET client http.request.method=GET", "login.example"),
	"a cached token for an outside host": {draw: func(e *event) {
		e.called("shop>maps.example", e.failed)
		e.called("shop>redis", false)
		e.span(e.span(e.request(), 10, 90, e.failed, "shop GET client"+httpTo+"maps.example"), 11, 12, false, "shop GET client db.system=redis")
	}},

	"a dead callee by name":      isDown("GET client" + httpTo + "bank"),
	"a dead callee by address":   guessed(isDown("GET client" + httpTo + "10.0.0.7 server.port=8080")),
	"a dead callee by alias":     guessed(isDown("GET client" + httpTo + "pay.example")),
	"a dead callee by procedure": isDown("Bank/Pay client rpc.grpc.status_code=14"),
	"a gateway that fails for an outside host": {before: answers("GET client"+httpTo+"gateway", "bank"), draw: func(e *event) {
		e.call(e.request(), 10, e.failed, "GET client"+httpTo+"gateway", "bank")
		e.refused(e.spans[0], 200, "GET client http.response.status_code=502"+httpTo+"gateway", "gateway")
	}},
	"an operation with no peer that also goes to an untraced host": {settled: true, before: func(e *event) { e.failed = false; fetchesBoth(e) }, draw: fetchesBoth},
	"a gateway to an untraced procedure":                           behindAGateway("Bank/Pay client"+grpcTo+"gateway", "Old/Get client"+grpcTo+"gateway"),
	"a gateway that times out for an untraced host":                behindAGateway("GET client"+httpTo+"gateway", "GET client"+httpTo+"gateway"),
	// Its spans are those of "a dead callee by alias", so both must be marked.
	"a quiet gateway": {guess: "shop>bank", before: answers("GET client"+httpTo+"gateway", "bank"), draw: func(e *event) {
		e.refused(e.request(), 10, "GET client"+httpTo+"gateway", "gateway")
	}},
	"a quiet gateway that has served an untraced host": {settled: true, before: servesBoth, draw: func(e *event) {
		e.refused(e.request(), 10, "GET client"+httpTo+"gateway", "gateway")
	}},
	"a gateway that times out while the traced service is in another region": {settled: true, before: servesBoth, draw: func(e *event) {
		behindAGateway("GET client"+httpTo+"gateway", "GET client"+httpTo+"gateway").draw(e)
		e.far = e.spans[2]
	}},

	"a silent proxy": {bugs: whenApart(apartBehindAProxy), draw: func(e *event) {
		e.call(e.request(), 10, e.failed, "GET client"+httpTo+"bank", "bank")
		e.spans[2].Parent = unsent.ID
	}},
	"a silent proxy that some calls go past": {bugs: whenApart(apartBehindAProxy), draw: func(e *event) {
		if e.call(e.request(), 10, e.failed, "GET client"+httpTo+"bank", "bank"); e.took%3 != 0 {
			e.spans[2].Parent = unsent.ID
		}
	}},
	"a silent proxy before a clock that is off": {bugs: whenApart(apartBehindAProxy), draw: func(e *event) {
		e.call(e.request(), 10, false, "GET client"+httpTo+"bank", "bank")
		s := e.spans[2]
		s.Parent, s.Start, s.End = unsent.ID, s.Start+2e9, s.End+2e9
	}},
	"a silent proxy at a longer name, before a clock that is behind": {bugs: whenApart(apartBehindAProxy), draw: func(e *event) {
		e.call(e.request(), 10, e.failed, "GET client"+httpTo+"bank.prod", "bank")
		s := e.spans[2]
		s.Parent, s.Start, s.End = unsent.ID, s.Start-7e6, s.End-7e6
	}},
	"a silent proxy that retries a request which was shed": {bugs: whenApart(apartBehindAProxy), draw: func(e *event) {
		for _, failed := range []bool{true, false} {
			e.called("shop>bank", failed)
			e.served("bank", failed)
		}
		e.span(e.request(), 10, 210, false, "shop GET client url.path=/u/a%40b"+httpTo+"bank")
		e.span(unsent, 15, 16, true, "bank GET server url.path=/u/a@b")
		e.span(unsent, 30, 50, false, "bank user server url.path=/u/a@b").Parent++
	}},
	"a silent proxy that rewrites paths": {bugs: whenApart(apartBehindAProxy), draw: func(e *event) {
		e.arrived("shop", "bank", e.failed, 200, e.took)
		e.span(e.request(), 10, 210, e.failed, "shop GET client url.path=/v1/pay"+httpTo+"bank")
		e.span(unsent, 15, 15+e.took, e.failed, "bank serve server url.path=/api/pay")
	}},
	"another procedure, called from an unseen region":        throughAnUnseenRegion("Refund", 20),
	"the same procedure, called later from an unseen region": throughAnUnseenRegion("Pay", 300),
	"a lost client beside a call through a silent proxy": {bugs: whenApart(apartBehindAProxy), draw: func(e *event) {
		e.call(e.request(), 10, false, "GET client"+httpTo+"bank", "bank")
		e.spans[2].Parent = unsent.ID + 1
		e.called("(caller not seen)>bank", e.failed)
		e.served("bank", e.failed)
		e.span(unsent, 16, 30, e.failed, "bank page server")
	}},
	"a lost client beside another call": {draw: func(e *event) {
		e.call(e.request(), 10, false, "GET client"+httpTo+"bank", "bank")
		e.called("(caller not seen)>bank", e.failed)
		e.served("bank", e.failed)
		e.span(unsent, 16, 30, e.failed, "bank serve server")
	}},
	"a lost server, and another call's lost client": {mayBeProxied: true, draw: func(e *event) {
		e.called("shop>bank", false)
		e.span(e.request(), 10, 20+e.took, false, "shop GET client"+httpTo+"bank")
		e.called("(caller not seen)>bank", e.failed)
		e.served("bank", e.failed)
		e.span(unsent, 300, 300+e.took, e.failed, "bank serve server")
	}},
	"an outside host with the caller's name":          besideANamesake("shop", "", "", 190),
	"an outside host with another service's name":     besideANamesake("bank", "", "", 50),
	"an outside host with its name, but another path": besideANamesake("bank", " url.path=/charges", " url.path=/cart", 190),
	"a traced proxy": {draw: func(e *event) {
		e.call(e.request(), 10, e.failed, "GET client"+httpTo+"bank", "proxy")
		e.arrived("proxy", "bank", e.failed, e.took-2, e.took-4)
		e.span(e.span(e.spans[2], 16, 14+e.took, e.failed, "proxy egress client"), 17, 13+e.took, e.failed, "bank serve server")
	}},
	"a browser's request beside a refused call": {before: answers("GET client"+httpTo+"bank", "bank"), draw: func(e *event) {
		e.refused(e.request(), 10, "GET client"+httpTo+"bank", "bank")
		e.called("(caller not seen)>bank", e.failed)
		e.served("bank", e.failed)
		e.span(unsent, 300, 320, e.failed, "bank serve server")
	}},
	"a browser's request beside an answered call": {draw: func(e *event) {
		e.call(e.request(), 10, false, "GET client"+httpTo+"bank", "bank")
		e.called("(caller not seen)>bank", e.failed)
		e.served("bank", e.failed)
		e.withRoot = e.span(unsent, 300, 320, e.failed, "bank page server")
	}},

	"nested servers whose clocks differ": {draw: func(e *event) {
		e.served("bank", e.failed)
		e.span(e.span(nil, 0, 10, e.failed, "bank ingress server service.instance.id=a"), 51, 59, e.failed, "bank serve server service.instance.id=b")
	}},
	"nested server spans": {draw: func(e *event) {
		e.call(e.request(), 10, e.failed, "GET client"+httpTo+"bank", "bank")
		e.span(e.span(e.spans[2], 15, 16, false, "bank middleware internal"), 17, 16+e.took, e.failed, "bank route server")
	}},
	"nested spans whose starts are rounded": {draw: func(e *event) {
		e.served("bank", e.failed)
		outer := e.span(nil, 0, 1, e.failed, "bank GET server")
		e.span(outer, 1, 2, e.failed, "bank route server")
		outer.End -= 1e5
	}},
	"a framework's span that begins after its client has gone": {bugs: bugs{"by span": apartInOneProcess}, draw: func(e *event) {
		const get = " server http.request.method=GET url.path=/cart"
		e.served("bank", e.failed)
		e.span(e.span(nil, 0, 10, e.failed, "bank GET"+get+scope+"http"), 30, 60, false, "bank cart"+get+scope+"framework")
	}},
	"a context that leaks from a framework's span": {draw: func(e *event) {
		const get = " server http.request.method=GET url.path=/cart"
		var last *span.Span
		for i := range 2 {
			e.served("bank", e.failed && i == 1)
			last = e.span(last, 400*i, 400*i+10, e.failed && i == 1, "bank GET"+get+scope+"http")
			last = e.span(last, 400*i+1, 400*i+9, e.failed && i == 1, "bank cart"+get+scope+"framework")
		}
	}},
	"messages after a socket's upgrade": {draw: func(e *event) {
		e.served("bank", false)
		e.served("bank", e.failed)
		e.span(e.span(nil, 0, 10, false, "bank GET server http.request.method=GET url.path=/ws"+scope+"http"), 400, 410, e.failed, "bank chat server"+scope+"socket")
	}},
	"a message that repeats its socket's method and path":     underAnEndedRequest("url.path=/graphql http.response.status_code=101", "/graphql", 400),
	"a request under the leaked context of a home page":       underAnEndedRequest("url.path=/ http.response.status_code=200", "/item/7", 400),
	"a later request under a leaked context of its path":      underAnEndedRequest("url.path=/cart http.response.status_code=200", "/cart", 800),
	"several requests under a leaked context of their path":   underAnEndedRequest("url.path=/cart http.response.status_code=200", "/cart", 800, 950, 1100),
	"two quick requests under a leaked context of their path": {bugs: bugs{"by span": apartInOneProcess}, draw: underAnEndedRequest("url.path=/cart", "/cart", 200, 350).draw},
	"a transport that is wrapped twice, and ends its outer span first": {draw: func(e *event) {
		get := "shop GET client url.path=/route http.response.status_code=" + map[bool]string{false: "200", true: "503"}[e.failed] + scope + "http" + httpTo + "maps.example"
		e.called("shop>maps.example", e.failed)
		e.span(e.span(e.request(), 10, 50, e.failed, get), 10, 55, e.failed, get)
	}},
	"two redirects in their requests' callbacks": {bugs: bugs{"by span": onlyMarked}, draw: func(e *event) {
		last := e.request()
		for i, status := range []string{"302", "302", "200"} {
			e.called("shop>maps.example", false)
			last = e.span(last, 10+39*i, 50+39*i, false, "shop GET client http.response.status_code="+status+scope+"http"+httpTo+"maps.example")
		}
	}},
	"a retry in its request's callback": {draw: func(e *event) {
		e.called("shop>maps.example", true)
		e.called("shop>maps.example", e.failed)
		e.span(e.span(e.request(), 10, 50, true, "shop GET client http.response.status_code=503"+httpTo+"maps.example"), 60, 90, e.failed, "shop GET client http.response.status_code=200"+httpTo+"maps.example")
	}},
	"a redirect in its request's callback": {bugs: bugs{"by span": onlyMarked}, draw: func(e *event) {
		e.called("shop>maps.example", false)
		e.called("shop>maps.example", e.failed)
		e.span(e.span(e.request(), 10, 50, false, "shop GET client http.response.status_code=302"+scope+"http"+httpTo+"maps.example"), 49, 90, e.failed, "shop GET client http.response.status_code=200"+scope+"http"+httpTo+"maps.example")
	}},
	"an RPC to an outside host that fails over HTTP": {bugs: bugs{"": onlyMarked}, draw: func(e *event) {
		e.called("shop>maps.example", e.failed)
		e.span(e.span(e.request(), 10, 90, e.failed, "shop M/Get client rpc.grpc.status_code=13 server.address=maps.example"), 11, 89, false, "shop POST client http.response.status_code=200"+scope+"b"+httpTo+"maps.example")
	}},
	"an RPC that fails after its token came": {draw: func(e *event) {
		e.called("shop>maps.example", true)
		e.called("shop>login.example", false)
		e.span(e.span(e.request(), 10, 90, true, "shop M/Get client rpc.grpc.status_code=13 server.address=maps.example"), 11, 15, false, "shop POST client"+httpTo+"login.example")
	}},
	"an SDK that finds an error in a good response": {bugs: bugs{"": onlyMarked}, draw: func(e *event) {
		e.called("shop>maps.example", e.failed)
		e.span(e.span(e.request(), 10, 90, e.failed, "shop route client server.address=maps.example"), 11, 89, false, "shop POST client http.response.status_code=200"+httpTo+"maps.example")
	}},
	"a traced retry in its request's callback": {before: answers("GET client"+httpTo+"bank", "bank"), draw: func(e *event) {
		e.call(e.refused(e.request(), 10, "GET client"+httpTo+"bank", "bank"), 120, e.failed, "GET client"+httpTo+"bank", "bank")
		e.client["shop>bank"] = append(e.client["shop>bank"], 100)
	}},
	"a call under a stream to the same service": {draw: func(e *event) {
		e.arrived("shop", "bank", false, 800, 790)
		e.arrived("shop", "bank", e.failed, 20, 10)
		stream := e.span(e.request(), 10, 810, false, "shop Bank/Watch client rpc.method=Watch rpc.grpc.status_code=0 server.address=bank")
		e.span(stream, 15, 805, false, "bank Bank/Watch server rpc.method=Watch")
		e.span(e.span(stream, 300, 320, e.failed, "shop Bank/Pay client rpc.method=Pay rpc.grpc.status_code=0 server.address=bank"), 305, 315, e.failed, "bank Bank/Pay server rpc.method=Pay")
	}},
	"a request under a stream over HTTP":                     underAStream("GET", "http.request.method=GET url.path=/events", "POST", "http.request.method=POST url.path=/orders"),
	"a call whose method ends like its stream's":             underAStream("Bank/Watch", "rpc.grpc.status_code=0 rpc.method=Watch", "Bank/CancelWatch", "rpc.grpc.status_code=0 rpc.method=CancelWatch"),
	"a call of another RPC service with its stream's method": underAStream("Bank/Watch", "rpc.grpc.status_code=0 rpc.service=Bank rpc.method=Watch", "Health/Watch", "rpc.grpc.status_code=0 rpc.service=Health rpc.method=Watch"),
	"a cache between two layers of one transport": {bugs: bugs{"": onlyMarked}, draw: func(e *event) {
		e.called("shop>maps.example", false)
		e.span(e.span(e.request(), 10, 50, false, "shop GET client http.response.status_code=200"+scope+"http"+httpTo+"maps.example"), 11, 55, false, "shop GET client http.response.status_code=304"+scope+"http"+httpTo+"maps.example")
	}},
	"an SDK that states only its peer, and works long on the token that it fetches from it": {unmarked: true, bugs: bugs{"": takenForTwoCalls}, draw: func(e *event) {
		e.called("shop>login.example", false)
		e.span(e.span(e.request(), 10, 800, false, "shop login client peer.service=auth"), 11, 15, false, "shop POST client url.path=/token"+httpTo+"login.example")
	}},
	"sibling server spans":             twoServerSpans("route"),
	"sibling server spans of one name": twoServerSpans("GET"),
	"two requests at once from an untraced caller": {draw: func(e *event) {
		for _, failed := range []bool{false, e.failed} {
			e.called("(caller not seen)>bank", failed)
			e.served("bank", failed)
		}
		e.span(unsent, 0, 100, false, "bank report server url.path=/report"+scope+"http")
		e.span(unsent, 40, 60, e.failed, "bank Bank/Pay server rpc.method=Pay"+scope+"grpc")
	}},
	"sibling layers of which one decodes its path": {bugs: bugs{"by span": apartInOneProcess}, draw: func(e *event) {
		e.called("(caller not seen)>bank", e.failed)
		e.served("bank", e.failed)
		e.span(unsent, 0, 100, e.failed, "bank GET server url.path=/u/a%40b"+scope+"http")
		e.span(unsent, 40, 60, e.failed, "bank user server url.path=/u/a@b"+scope+"framework")
	}},
	"a context that leaks between requests": {draw: func(e *event) {
		var last *span.Span
		for i := range 5 {
			e.served("bank", e.failed && i == 3)
			last = e.span(last, 400*i, 400*i+e.took, e.failed && i == 3, "bank serve server")
		}
	}},
	"a context that leaks between quick requests": {draw: func(e *event) {
		e.served("bank", false)
		e.served("bank", e.failed)
		e.span(e.span(nil, 0, 5, false, "bank serve server"), 6, 9, e.failed, "bank serve server")
	}},
	"a context that leaks between messages": {draw: func(e *event) {
		var last *span.Span
		for i := range 3 {
			last = e.message(last, 400*i, e.failed, "mail process consumer"+onOrders+"=process")
		}
	}},
	"an SDK beside its HTTP library": {unmarked: true, bugs: bugs{"by span": apartInOneProcess}, draw: func(e *event) {
		e.called("shop>llm.example", e.failed)
		e.span(e.request(), 10, 90, e.failed, "shop chat client gen_ai.operation.name=chat")
		e.span(e.spans[0], 11, 89, e.failed, "shop POST client"+httpTo+"llm.example")
	}},

	"a service that calls itself at an address": {draw: func(e *event) {
		e.served("shop", e.failed)
		e.span(e.span(e.request(), 10, 90, e.failed, "shop GET client"+httpTo+"localhost:8080"), 15, 85, e.failed, "shop cart server")
	}},
	"namesakes": {draw: func(e *event) {
		e.arrived("api", "api", e.failed, e.took+10, e.took)
		c := e.span(nil, 0, e.took+10, e.failed, "api GET client service.namespace=shop"+httpTo+"api.billing.svc")
		e.span(c, 5, 5+e.took, e.failed, "api serve server service.namespace=billing")
	}},
	"a dead namesake": {before: func(e *event) { e.span(nil, 0, 1, false, "api tick internal service.namespace=billing") }, draw: func(e *event) {
		e.called("api>api", true)
		e.span(nil, 0, 9, true, "api GET client service.namespace=shop"+httpTo+"api.billing.svc")
	}},
	"equal ids": {unmarked: true, bugs: bugs{"by span": apartInOneProcess}, draw: func(e *event) {
		for pod := range 3 {
			e.call(nil, 700*pod, e.failed && pod == 1, "pay client", "bank").ID = 99
			e.spans[2*pod+1].Parent = 99
		}
	}},
	"no trace ids": {draw: func(e *event) {
		e.noID = true
		e.called("shop>maps.example", e.failed)
		e.served("kiosk", false)
		e.span(nil, 0, 20, e.failed, "shop GET client"+httpTo+"maps.example")
		e.span(nil, 400, 405, false, "kiosk serve server http.route=/").ID = 1
	}},
	"an outside host beside a service": {draw: func(e *event) {
		e.call(e.request(), 10, false, "GET client", "bank")
		e.called("shop>(callee not seen)", false)
		e.span(e.spans[0], 100, 850, false, "shop GET client")
	}},

	"a quick outside host beside a service": {draw: func(e *event) {
		e.call(e.request(), 10, false, "GET client", "bank")
		e.called("shop>(callee not seen)", false)
		e.span(e.spans[0], 100, 102, false, "shop GET client")
	}},
	"an outside host beside a service, through attempts": {draw: func(e *event) {
		e.arrived("shop", "bank", false, e.took+10, e.took)
		attempt := e.span(e.span(e.request(), 10, 20+e.took, false, "shop GET client"), 11, 19+e.took, false, "shop attempt internal")
		e.span(attempt, 15, 15+e.took, false, "bank serve server")
		e.called("shop>(callee not seen)", false)
		e.span(e.spans[0], 100, 850, false, "shop GET client")
	}},

	"a database that sends spans": {draw: answers("SELECT client"+postgres, "vtgate")},
	"HTTP with a key of db":       {draw: answers("GET client db.shard=a"+httpTo+"bank", "bank")},
	"a query over HTTP to a database that sends spans": {draw: func(e *event) {
		e.call(e.span(e.request(), 10, 20+e.took, e.failed, "shop SELECT client"+postgres), 10, e.failed, "POST client"+httpTo+"pg", "vtgate")
	}},
	"a mapper over its driver": {draw: func(e *event) {
		e.called("shop>app@pg", e.failed)
		mapper := e.span(e.request(), 10, 90, e.failed, "shop find client"+postgres+scope+"orm")
		e.span(e.span(mapper, 11, 89, e.failed, "shop execute internal"), 12, 88, e.failed, "shop SELECT client"+postgres+scope+"driver")
	}},
	"a mapper whose driver traces its pool": {draw: func(e *event) {
		e.called("shop>app@pg", e.failed)
		mapper := e.span(e.request(), 10, 90, e.failed, "shop find client"+postgres+scope+"orm")
		e.span(mapper, 11, 12, false, "shop connect client"+postgres+scope+"driver")
		e.span(mapper, 13, 89, e.failed, "shop SELECT client db.statement=SELECT"+postgres+scope+"driver")
	}},
	"a mapper whose driver traces each step": {draw: mapsInSteps(1)},
	"a mapper with three queries in steps":   {bugs: bugs{"by span": onlyMarked}, draw: mapsInSteps(3)},
	"a mapper with queries of two tables and no text": {bugs: bugs{"by span": onlyMarked}, draw: func(e *event) {
		mapper := e.span(e.request(), 10, 90, false, "shop find client"+postgres+scope+"orm")
		for i, failed := range []bool{e.failed, false} {
			e.called("shop>app@pg", failed)
			e.span(mapper, 20+20*i, 30+20*i, failed, "shop SELECT_"+"ab"[i:i+1]+" client db.operation.name=SELECT"+postgres+scope+"driver")
		}
	}},
	"a mapper whose driver closes each statement": {bugs: bugs{"by span": onlyMarked}, draw: func(e *event) {
		mapper := e.span(e.request(), 10, 90, false, "shop find client"+postgres+scope+"orm")
		for i, failed := range []bool{e.failed, false} {
			e.called("shop>app@pg", failed)
			step := " client db.statement=" + "AB"[i:i+1] + postgres + scope + "driver"
			e.span(mapper, 20+20*i, 25+20*i, failed, "shop sql.stmt.exec"+step)
			e.span(mapper, 26+20*i, 30+20*i, false, "shop sql.stmt.close"+step)
		}
	}},
	"a token for a query":          underAQuery(11, 300),
	"a call in a query's callback": underAQuery(25, 20),
	"a query in another's callback": {draw: func(e *event) {
		e.called("shop>app@pg", false)
		e.called("shop>app@pg", e.failed)
		e.span(e.span(e.request(), 10, 20, false, "shop SELECT client"+postgres), 22, 30, e.failed, "shop UPDATE client"+postgres)
	}},
	"a query in a cursor's callback": {draw: func(e *event) {
		e.called("shop>app@pg", false)
		e.called("shop>app@pg", e.failed)
		cursor := e.span(e.request(), 10, 90, false, "shop SELECT client"+postgres+scope+"driver")
		e.span(e.span(cursor, 11, 89, false, "shop row internal"), 12, 88, e.failed, "shop UPDATE client"+postgres+scope+"driver")
	}},

	"polls by the new conventions": polls("client", ".type"),
	"polls by the old conventions": polls("consumer", ""),
	"only receive spans":           {draw: func(e *event) { e.message(nil, 0, e.failed, "mail poll consumer"+onOrders+"=receive") }},
	"messages that fail before they are processed": {draw: func(e *event) {
		const receive = "mail poll consumer messaging.message.id=m" + onOrders + "=receive"
		if e.failed {
			e.message(nil, 0, true, receive)
		} else {
			e.message(e.span(nil, 0, 100, false, receive), 1, false, "mail process consumer"+onOrders+"=process")
		}
	}},
	"messages that fail after they are processed": {draw: func(e *event) {
		e.span(e.message(nil, 0, e.failed, "mail poll consumer"+onOrders+"=receive"), 1, 9, false, "mail process consumer"+onOrders+"=process")
	}},
	"messages under their producers that fail after they are processed": {draw: func(e *event) {
		e.span(e.message(e.publish(), 40, e.failed, "mail poll consumer"+onOrders+"=receive"), 41, 49, false, "mail process consumer"+onOrders+"=process")
	}},
	"a routing key with a colon": {draw: func(e *event) {
		e.called("app:order:paid>mail", e.failed)
		e.served("mail", e.failed)
		e.span(nil, 0, 9, e.failed, "mail process consumer messaging.system=rabbitmq messaging.rabbitmq.destination.routing_key=order:paid messaging.destination.name=app:order:paid:mail:in")
	}},
	"full polls whose consumers are under their producers": {draw: func(e *event) {
		e.called("shop>mail", e.failed)
		e.served("mail", e.failed)
		e.span(e.publish(), 50, 90, e.failed, "mail process consumer service.instance.id=a"+onOrders+".type=process")
		e.span(nil, 40, 45, false, "mail poll client service.instance.id=a messaging.batch.message_count=1"+onOrders+".type=receive")
	}},
	"a queue with two colons": {draw: func(e *event) {
		e.called("app:orders:paid>mail", e.failed)
		e.served("mail", e.failed)
		e.span(nil, 0, 9, e.failed, "mail process consumer messaging.system=rabbitmq messaging.rabbitmq.destination.routing_key=app:orders:paid messaging.destination.name=app:orders:paid")
	}},
	"an exchange with two colons, by the old conventions": {draw: func(e *event) {
		e.called("app:orders:paid>mail", e.failed)
		e.served("mail", e.failed)
		e.span(nil, 0, 9, e.failed, "mail process consumer messaging.system=rabbitmq messaging.destination=app:orders:paid")
	}},
	"an exchange with two colons and an empty key": {draw: func(e *event) {
		e.called("app:orders:paid>mail", e.failed)
		e.served("mail", e.failed)
		e.span(nil, 0, 9, e.failed, "mail process consumer messaging.system=rabbitmq messaging.rabbitmq.destination.routing_key= messaging.destination.name=app:orders:paid")
	}},
	"a consumer under its producer": {draw: func(e *event) {
		e.called("shop>mail", e.failed)
		e.served("mail", e.failed)
		e.span(e.publish(), 50, 90, e.failed, "mail process consumer"+onOrders+".type=process")
	}},
	"two listeners, of which one only has a receive span": {draw: func(e *event) {
		for _, failed := range []bool{false, e.failed} {
			e.called("shop>mail", failed)
			e.served("mail", failed)
		}
		sent := e.publish()
		e.span(e.span(sent, 10, 50, e.failed, "mail poll consumer"+onOrders+"=receive"), 20, 40, false, "mail render internal")
		e.span(sent, 20, 60, false, "mail process consumer"+onOrders+"=process")
	}},
	"a receive under its producer": {before: polls("client", ".type").draw, draw: func(e *event) {
		e.message(e.span(e.publish(), 40, 45, false, "mail poll client"+onOrders+".type=receive"), 50, e.failed, "mail process consumer"+onOrders+".type=process")
	}},
	"an old receive under its producer": {draw: func(e *event) {
		e.message(e.span(e.publish(), 40, 45, false, "mail poll consumer"+onOrders+"=receive"), 50, e.failed, "mail process consumer"+onOrders+"=process")
	}},
	"polls that say that they are empty": {draw: func(e *event) {
		e.span(nil, 0, 4, false, "mail poll client messaging.batch.message_count=0"+onOrders+".type=receive")
		e.span(nil, 5, 9, false, "mail poll consumer messaging.batch.message_count=0"+onOrders+"=receive")
	}},
	"nested consumer spans": {draw: func(e *event) {
		e.span(e.message(nil, 0, e.failed, "mail process consumer"+onOrders+"=process"), 1, 9, e.failed, "mail listen consumer"+onOrders+"=process")
	}},
	"a task of another queue under a message": {draw: func(e *event) {
		e.span(e.message(nil, 0, false, "mail poll consumer"+onOrders+"=receive"), 1, 9, false, "mail run consumer messaging.system=celery messaging.destination.name=tasks")
	}},
	"a task with two layers under a message that may fail": {draw: func(e *event) {
		const task = " consumer messaging.system=celery messaging.destination.name=tasks"
		e.span(e.span(e.message(nil, 0, e.failed, "mail poll consumer"+onOrders+"=receive"), 1, 9, false, "mail run"+task), 2, 8, false, "mail work"+task)
	}},
	"a task after the message above it": {draw: func(e *event) {
		e.called("tasks>mail", e.failed)
		e.served("mail", e.failed)
		e.span(e.message(nil, 0, false, "mail poll consumer"+onOrders+"=receive"), 90, 99, e.failed, "mail run consumer messaging.system=celery messaging.destination.name=tasks")
	}},
	"a batch whose libraries spell their system differently": {draw: func(e *event) {
		poll := e.span(nil, 0, 300, false, "mail poll consumer messaging.system=Apache_Kafka messaging.destination.name=all messaging.operation=receive")
		e.message(poll, 1, false, "mail process consumer"+onOrders+"=process")
		e.message(poll, 100, e.failed, "mail process consumer"+onOrders+"=process")
	}},
	"a task under one listener of two": {bugs: bugs{"by span": onlyMarked}, draw: func(e *event) {
		e.message(nil, 0, false, "mail process consumer"+onOrders+"=process")
		e.span(e.message(nil, 0, false, "mail poll consumer"+onOrders+"=receive"), 1, 9, false, "mail run consumer messaging.system=celery messaging.destination.name=tasks")
	}},
	"a poll of a pattern": {draw: func(e *event) {
		poll := e.span(nil, 0, 100, false, "mail poll consumer messaging.system=Kafka messaging.destination.name=ord* messaging.operation=receive")
		e.message(poll, 1, e.failed, "mail process consumer"+onOrders+"=process")
	}},
	"polls that fail": failsToPoll(""),
	"polls that fail and say that they are empty": failsToPoll(" messaging.batch.message_count=0"),
	"only receive spans after consumer spans": {
		before: func(e *event) { e.message(nil, 0, false, "mail process consumer"+onOrders+"=process") },
		draw:   func(e *event) { e.message(nil, 0, e.failed, "mail poll consumer"+onOrders+"=receive") },
	},
	"a new version's empty polls": {before: polls("client", ".type").draw, draw: func(e *event) {
		e.span(nil, 0, 4, false, "mail poll client service.version=v2"+onOrders+".type=receive")
	}},
	"a new version with only receive spans": {before: polls("client", ".type").draw, draw: func(e *event) {
		e.called("orders>mail", e.failed)
		e.span(nil, 0, 4, e.failed, "mail poll client service.version=v2 messaging.batch.message_count=1"+onOrders+".type=receive")
	}},
	"processes with and without consumer spans": {draw: func(e *event) {
		e.called("orders>mail", e.failed)
		e.span(nil, 0, 4, e.failed, "mail poll client service.instance.id=a messaging.batch.message_count=1"+onOrders+".type=receive")
		e.message(nil, 0, false, "mail process consumer service.instance.id=b"+onOrders+".type=process")
	}},
	"RabbitMQ": {draw: func(e *event) {
		const rabbit = " messaging.system=rabbitmq messaging.destination.name="
		for topic, names := range map[string][2]string{
			"orders:created":             {"orders:created", "orders:created:billing"},
			"logs":                       {"logs", "logs:amq.gen-JzTY20BRgKO"},
			"amq.rabbitmq.reply-to.{id}": {"amq.rabbitmq.reply-to.g1h2AA5yZXBseQ", "amq.rabbitmq.reply-to"},
			"spring.gen-{id}":            {"spring.gen-x7Qa", "spring.gen-x7Qa"},
		} {
			e.called("shop>"+topic, false)
			e.called(topic+">mail", e.failed)
			e.served("mail", e.failed)
			e.span(nil, 0, 4, false, "shop publish producer"+rabbit+names[0])
			e.span(nil, 9, 20, e.failed, "mail process consumer"+rabbit+names[1])
		}
	}},
}

// underAStream is a request that shop makes with the context of an open stream to the same process. Each has a name and attributes.
func underAStream(stream, ofStream, request, ofRequest string) rendering {
	return rendering{draw: func(e *event) {
		e.arrived("shop", "bank", false, 800, 790)
		e.arrived("shop", "bank", e.failed, 20, 10)
		open := e.span(e.request(), 10, 810, false, "shop "+stream+" client server.address=bank "+ofStream)
		e.span(open, 15, 805, false, "bank "+stream+" server "+ofStream)
		client := e.span(open, 300, 320, e.failed, "shop "+request+" client server.address=bank "+ofRequest)
		e.span(client, 305, 315, e.failed, "bank "+request+" server "+ofRequest)
	}}
}
