package span

import (
	"cmp"
	"iter"
	"maps"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tracefold/internal/base/prefetch"
)

// MaxDimensionBytes is the length past which a dimension's value is shortened.
const MaxDimensionBytes = 256

// Source numbers the attribute keys that the default dimensions read, from 1.
type Source uint8

// Use is a set of the reasons for which a row reads a source.
type Use uint8

// The uses. Whether a span has a route or a peer decides which others its row needs.
const (
	UseRoute Use = 1 << iota
	UsePeer
	UsePath    // by a server without a route
	UseAddress // by a call without a peer
	UseAlways

	UseURL = UsePath | UseAddress
)

// reading says which attributes hold one fact. The first that a span has counts.
type reading []Source

var (
	sources = map[string]Source{}
	// reducers take what a dimension needs from a source's text.
	reducers = []func(string) string{nil}
)

func read(reduce func(string) string, keys ...string) (r reading) {
	for _, key := range keys {
		sources[key] = Source(len(reducers))
		r, reducers = append(r, sources[key]), append(reducers, reduce)
	}
	return r
}

// These follow the semantic conventions up to release 1.45. New names come before old ones.
var (
	namespace   = read(nil, DimNamespace)
	environment = read(nil, DimEnvironment, "deployment.environment")
	version     = read(nil, DimVersion)
	method      = read(nil, DimMethod, "http.method")
	route       = read(nil, DimRoute)
	path        = read(foldPath, "url.path", "http.target")
	url         = read(foldURL, "url.full", "http.url")
	httpStatus  = read(nil, DimHTTPStatus, "http.status_code")
	rpcStatus   = slices.Concat(read(nil, "rpc.status_code", DimRPCStatus), read(grpcCodeName, "rpc.grpc.status_code", "grpc.status_code"),
		read(strings.ToUpper, "rpc.connect_rpc.error_code"), read(nil, "rpc.jsonrpc.error_code"))
	errorType   = read(nil, DimError, KeyExceptionType)
	errorTag    = read(nil, "error")
	peerService = read(nil, "service.peer.name", DimPeer)
	peerHost    = slices.Concat(read(nil, "server.address", "net.peer.name"), read(peerName, "http.host"), read(nil, "tls.client.server_name"))
	peer        = slices.Concat(peerService, peerHost)
	port        = read(nil, "server.port", "net.peer.port")
	socket      = read(nil, socketAddresses...)
	socketPort  = read(nil, "network.peer.port", "net.sock.peer.port")
	connection  = read(serverOf, "db.connection_string")
	database    = slices.Concat(read(nil, DimDatabase, "db.name"), read(nil, namespacesOfOneSystem...))
	dbSystem    = read(nil, DimDBSystem, "db.system")
	broker      = read(nil, "messaging.system.name", "messaging.system")
	topic       = slices.Concat(read(nil, "messaging.destination.template"), read(foldTopic, DimTopic, "messaging.source.name", "messaging.destination"))
	messaging   = slices.Concat(read(nil, DimMessaging, "messaging.operation"), read(operationType, keyMessagingName))
	sampling    = read(nil, DimSampling)
	routingKey  = read(Template, "messaging.rabbitmq.destination.routing_key", "messaging.rabbitmq.routing_key")
)

// namespacesOfOneSystem were replaced by db.namespace, but each was only for one kind of database.
var namespacesOfOneSystem = []string{"db.redis.database_index", "db.elasticsearch.cluster.name", "db.cassandra.keyspace", "db.hbase.namespace"}

// socketAddresses are all that some drivers say of their database's server.
var socketAddresses = []string{"network.peer.address", "net.sock.peer.addr", "net.peer.ip"}

const keyMessagingName = "messaging.operation.name"

// operationType takes the type of a messaging operation from its name, if that is a usual one which sends nothing. Each broker has its own names for the rest.
func operationType(name string) string {
	switch name {
	case "create":
		return name
	case "receive", "poll":
		return "receive"
	case "settle", "ack", "nack":
		return "settle"
	}
	return ""
}

// AllSources yields each attribute key that the default dimensions read.
func AllSources() iter.Seq2[string, Source] { return maps.All(sources) }

// IsSource reports whether AllSources has the key.
func IsSource(key string) bool { return sources[key] != 0 }

// UseOf returns the use of an attribute's key, or none if it is no source.
func UseOf(key string) Use { return sources[key].Use() }

// standIns are attributes of another meaning, which a dimension reads only in some spans or when it lacks its own.
var standIns = append([]string{KeyExceptionType, "server.address", "net.peer.name", "http.host", "tls.client.server_name", keyMessagingName}, namespacesOfOneSystem...)

// DimensionOf returns the default dimension of which key is another name. It returns any other key as it is.
func DimensionOf(key string) string {
	if slices.Contains(standIns, key) {
		return key
	}
	return Feeds(key)
}

// NamesOf returns the keys for which DimensionOf gives a default dimension, but for those whose values are written otherwise. The first that a span has counts.
func NamesOf(dimension string) (names []string) {
	for key, s := range sources {
		if DimensionOf(key) == dimension && (dimension != DimRPCStatus || reducers[s] == nil) {
			names = append(names, key)
		}
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(sources[a], sources[b]) })
	return names
}

// AsDimension returns a filter on an attribute as one on DimensionOf its key, whose values may be written otherwise.
func AsDimension(key, value string) (dimension, itsValue string) {
	if reduce := reducers[sources[key]]; reduce != nil && DimensionOf(key) == DimRPCStatus {
		value = reduce(value)
	}
	return DimensionOf(key), value
}

// IsOwnValue reports whether a row that has this dimension had it from the attribute of the same key, if its span had that.
func IsOwnValue(key string) bool { return key != DimTopic && key != DimPeer }

// fed has, for each source, the default dimension of which it is a name or a stand-in, if there is one.
var fed = func() (of [64]string) {
	for dimension, r := range map[string]reading{
		DimEnvironment: environment, DimMethod: method, DimHTTPStatus: httpStatus, DimRPCStatus: rpcStatus, DimError: errorType,
		DimPeer: peer, DimDatabase: database, DimDBSystem: dbSystem, DimTopic: topic, DimMessaging: messaging,
	} {
		for _, s := range r {
			of[s] = dimension
		}
	}
	return of
}()

// Feeds returns the default dimension that an attribute may give its value to, or else its key.
func Feeds(key string) string { return cmp.Or(fed[sources[key]], key) }

// alsoFedBy has the sources from which a dimension may take a part of its value, or take it as a last resort.
var alsoFedBy = map[string]reading{DimRoute: slices.Concat(path, url), DimPeer: slices.Concat(port, url, socket, socketPort, connection), DimDatabase: dbSystem, DimTopic: broker, DimBroker: broker}

// MayFeed reports whether any part of an attribute's value may be in a dimension. It knows more ways than Feeds does.
func MayFeed(key, dimension string) bool {
	return key == dimension || Feeds(key) == dimension || slices.Contains(alsoFedBy[dimension], sources[key])
}

// HasOneSource reports whether only the attribute of its own name, sent or made by intake, gives a dimension a value.
func HasOneSource(dimension string) bool {
	return !IsSource(dimension) || dimension == DimVersion || dimension == DimNamespace || dimension == DimSampling
}

var uses = func() (of [64]Use) {
	for s := 1; s < len(of); s++ {
		of[s] = UseAlways
	}
	for use, r := range map[Use]reading{UseRoute: route, UsePeer: slices.Concat(peer, port), UsePath: path, UseAddress: slices.Concat(socket, socketPort, connection), UseURL: url} {
		for _, s := range r {
			of[s] = use
		}
	}
	return of
}()

// Use returns the one use of a source, or none if s is 0.
func (s Source) Use() Use { return uses[s] }

// Needed returns the uses that the row of a span of this kind may depend on, if it has these.
// Paths, URLs and peers can have many values, and most spans need few of them.
func (have Use) Needed(kind Kind) Use {
	set := UseAlways | UseRoute
	switch {
	case kind == KindServer && have&UseRoute == 0:
		set |= UsePath
	case kind.Calls() && have&UsePeer == 0:
		set |= UsePeer | UseAddress
	case kind.Calls():
		set |= UsePeer
	}
	return set
}

// Gives returns what an attribute of this source, type and size adds to the uses that a span has.
func (s Source) Gives(t Type, size int) Use {
	if t == TypeOther || size == 0 || s == port[0] || s == port[1] {
		return 0
	}
	return s.Use()
}

// Folds reports whether rows take only a part of the source's text.
func (s Source) Folds() bool { return reducers[s] != nil }

func (p *Pair) gives() Use { return p.source.Gives(p.Type, len(p.Value)) }

// RowText returns all that a row takes from the pair. Intake stores it in a hidden pair,
// beside a value that it leaves out.
func (p *Pair) RowText() string {
	text := p.textUpTo(4 * MaxDimensionBytes)
	if reduce := reducers[p.source]; reduce != nil && !p.Added && !p.Hidden {
		text = reduce(text)
	}
	return Shorten(text, MaxDimensionBytes)
}

// table is the pairs of a span, or of its resource, that bear on its row, by source.
type table [64]*Pair

// facts is a span's table, and then its resource's.
type facts [2]table

// first returns what the span says, or else its resource.
func (f *facts) first(says func(*table) string) string {
	if text := says(&f[0]); text != "" {
		return text
	}
	return says(&f[1])
}

// get returns the first of some readings that the span has, or else its resource.
func (f *facts) get(readings ...reading) string {
	return f.first(func(t *table) (text string) {
		for i := 0; i < len(readings) && text == ""; i++ {
			text = t.get(readings[i])
		}
		return text
	})
}

func (t *table) get(r reading) string {
	for _, s := range r {
		if p := t[s]; p != nil {
			text := p.RowText()
			if reducers[s] != nil && p.Added {
				text = reducers[s](text)
			}
			if text != "" {
				return text
			}
		}
	}
	return ""
}

// PrefetchRowPairs begins to load what DeriveRow reads of a resource.
func (r *Resource) PrefetchRowPairs() {
	for _, p := range r.rowPairs {
		prefetch.Of(p)
	}
}

// DeriveRow is the one place that says what a span's row is, and whether the span failed if its status
// is unset. A span's attribute comes before its resource's, which may be nil.
func DeriveRow(op *Op, resource *Resource, attrs []*Pair) (row *Row, failed bool) {
	var f facts
	var have Use
	var added []*Pair
	var lacks []string // keys of which intake left out a value that the row needs
	wanted := make([]dimension, 0, 16)
	for _, p := range attrs {
		have, failed = have|p.gives(), failed || p.tellsFailure()
	}
	needed := have.Needed(op.Kind)
	take := func(t *table, pairs []*Pair) {
		for _, p := range pairs {
			switch {
			case !p.Added && needed&p.source.Use() == 0:
			case p.Opaque && !p.Added && slices.Contains(routingKey, p.source): // it only cuts a name short
			case p.Opaque:
				lacks = append(lacks, p.Key)
			default:
				lacks = slices.DeleteFunc(lacks, func(key string) bool { return key == p.Key })
				if t[p.source] = p; p.Added {
					added = append(added, p)
				}
			}
		}
	}
	if resource != nil {
		take(&f[1], resource.rowPairs)
	}
	take(&f[0], attrs)
	set := func(key, value string) {
		if value != "" && !slices.ContainsFunc(wanted, func(d dimension) bool { return d.key == key }) {
			wanted = append(wanted, newDimension(key, Shorten(value, MaxDimensionBytes)))
		}
	}
	f.defaults(op.Kind, set)
	for _, p := range slices.Backward(added) {
		set(p.Key, p.RowText())
	}
	row = newRowOfCopy(op, appendPairs(make([]*Pair, 0, 16), wanted))
	if len(lacks) > 0 { // the record is older than rows, or its resource had no room
		row.Unknown, row.Hash = true, row.Hash+UnknownHash
	}
	return row, failed
}

func (f *facts) defaults(kind Kind, set func(key, value string)) {
	set(DimNamespace, f.get(namespace))
	set(DimEnvironment, f.get(environment))
	set(DimVersion, f.get(version))
	set(DimMethod, f.get(method))
	if kind != KindServer {
		set(DimRoute, f.get(route))
	}
	set(DimHTTPStatus, f.get(httpStatus))
	set(DimRPCStatus, f.get(rpcStatus))
	set(DimError, f.get(errorType))
	set(DimSampling, f.get(sampling))
	switch calls := kind == KindClient || kind == KindProducer; {
	case kind == KindServer:
		set(DimRoute, f.first(func(t *table) string {
			_, _, urlPath := splitURL(t.get(url))
			return cmp.Or(t.get(route), t.get(path), urlPath)
		}))
	case (calls || kind == KindConsumer) && f.get(topic, broker) != "":
		operation := f.get(messaging)
		set(DimTopic, f.topic(!calls || operation == "receive"))
		if f.get(topic) != "" {
			set(DimBroker, Family(f.get(broker)))
		}
		if calls || operation == "receive" {
			set(DimMessaging, operation)
		}
	case kind == KindClient && f.get(database, dbSystem) != "":
		set(DimDatabase, f.get(database, dbSystem))
		set(DimDBSystem, f.get(dbSystem))
		set(DimPeer, f.databaseServer())
	case calls:
		name := f.peer()
		if isAddress(name) {
			name = withPort(name, f.get(port))
		}
		set(DimPeer, name)
	}
}

// topic returns a span's destination. RabbitMQ's senders name "exchange:key", and its receivers add their queue, which is left out.
// Any of the three may have colons itself, so only a span without its routing key goes by their number.
func (f *facts) topic(receives bool) string {
	name, key := f.get(topic, broker), f.get(routingKey)
	if !receives || f.get(broker) != "rabbitmq" || f.get(topic[:len(topic)-1]) == "" { // the oldest key has only an exchange or a queue
		return name
	}
	const mostParts = 16
	parts := strings.SplitN(name, ":", mostParts)
	for queue := 2; queue < len(parts) && key != ""; queue++ {
		for first := 1; first < queue; first++ {
			if Template(strings.Join(parts[first:queue], ":")) == key {
				return strings.Join(parts[:queue], ":")
			}
		}
	}
	keyIsEmpty := key == "" && slices.ContainsFunc(routingKey, func(s Source) bool { return f[0][s] != nil }) // and so no part of the name
	if len(parts) == 3 && key == "" && !keyIsEmpty || len(parts) > 1 && strings.HasSuffix(name, ".gen-{id}") {
		return name[:strings.LastIndexByte(name, ':')]
	}
	return name
}

// peer returns the service or the host that a span calls.
func (f *facts) peer() string {
	return f.first(func(t *table) string {
		_, host, _ := splitURL(t.get(url))
		return cmp.Or(t.get(peerService), peerName(cmp.Or(t.get(peerHost), host)))
	})
}

func withPort(host, port string) string {
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return host
	}
	return net.JoinHostPort(host, port)
}

// databaseServer returns the server of a span's database, whose name alone, such as "0" or "app", does not identify it.
// A span that names no database stands for its server's pool, so numbered servers count as one: "pg-7.eu" is "pg-*.eu".
func (f *facts) databaseServer() string {
	host := f.peer()
	if address := f.get(socket); host == "" && address != "" {
		return withPort(address, f.get(socketPort, port))
	}
	if host == "" {
		return f.get(connection)
	}
	if f.get(peerService) != "" || !isAddress(host) && strings.Contains(host, ":") { // the last has its port
		return host
	}
	if first, _, _ := strings.Cut(host, "."); f.get(database) == "" && !isAddress(host) {
		if pool := strings.TrimRight(first, "0123456789"); pool != first {
			host = pool + "*" + host[len(first):]
		}
	}
	if _, port, err := net.SplitHostPort(f.get(peerHost)); err == nil && port != "" && strings.Trim(port, "0123456789") == "" {
		return net.JoinHostPort(host, port)
	}
	return withPort(host, f.get(port))
}

// hostInConnection finds the server in a URL, or in the pairs of ADO.NET, ODBC and libpq. An "@" in a URL's parameters ends no user's name.
var hostInConnection = regexp.MustCompile(`(?i)(?:://(?:[^;?]*(?:[;?][^=]*)?@)?|(?:^|[; ])(?:server|data source|host) *= *(?:tcp:)?)([a-z0-9_.\\-]+(?:[:,][0-9]+)?)(?:$|[;/?, ])`)

// serverOf returns the server that a connection string names, if any.
func serverOf(text string) string {
	if found := hostInConnection.FindStringSubmatch(text); found != nil {
		return strings.Replace(found[1], ",", ":", 1)
	}
	return ""
}

// tellsFailure reads the tags of proxies and of OpenTracing, which set no status: error=true, or a 5xx code as
// text. An OpenTelemetry SDK sends the code as a number, and a status that it leaves unset is meant.
func (p *Pair) tellsFailure() bool {
	return p.source == errorTag[0] && p.textUpTo(len("true")) == "true" ||
		slices.Contains(httpStatus, p.source) && p.Type == TypeString && len(p.Value) == 3 && p.Value[0] == '5'
}

// foldPath drops a path's query, and folds its id-like parts.
func foldPath(path string) string {
	if end := strings.IndexAny(path, "?#"); end >= 0 {
		path = path[:end]
	}
	return Template(path)
}

// foldURL is foldPath for a whole URL. It also drops a user's name and password.
func foldURL(url string) string {
	scheme, host, path := splitURL(url)
	return scheme + host + foldPath(path)
}

// PathOf returns the path of a URL, as a route has it.
func PathOf(url string) string {
	_, _, path := splitURL(url)
	return foldPath(path)
}

// splitURL returns the scheme with its "://", the host with its port, and the rest.
func splitURL(url string) (scheme, host, rest string) {
	at := strings.Index(url, "://")
	if at < 0 || strings.ContainsAny(url[:at], "/?#") {
		return "", "", url
	}
	scheme, host = url[:at+3], url[at+3:]
	if end := strings.IndexAny(host, "/?#"); end >= 0 {
		host, rest = host[:end], host[end:]
	}
	return scheme, host[strings.LastIndexByte(host, '@')+1:], rest
}

// peerName drops the port of a host that has a name. Peers at one address, such as sidecars, differ only by theirs.
func peerName(host string) string {
	name, port, err := net.SplitHostPort(host)
	if err != nil || strings.Trim(port, "0123456789") != "" {
		return strings.Trim(host, "[]")
	}
	if isAddress(name) {
		return host
	}
	return name
}

// MayBeOnePeer reports whether two values of DimPeer may mean the same: a name and an address, or a short name and its longer form.
func MayBeOnePeer(a, b string) bool {
	named := func(peer string) bool { return !isAddress(peer) && !strings.Contains(peer, ":") }
	return named(a) != named(b) || OnePeer(a, b)
}

// OnePeer reports whether two values of DimPeer are equal, or one only adds a domain or a port.
func OnePeer(a, b string) bool {
	return strings.HasPrefix(a+".", b+".") || strings.HasPrefix(b+".", a+".") || strings.HasPrefix(a, b+":") || strings.HasPrefix(b, a+":")
}

// IsRemoteAddress reports whether a value of DimPeer is an IP address, and neither the host's own nor a link-local one.
func IsRemoteAddress(peer string) bool {
	address, _ := netip.ParseAddr(peer)
	withPort, _ := netip.ParseAddrPort(peer)
	return address.IsGlobalUnicast() || withPort.Addr().IsGlobalUnicast()
}

func isAddress(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil || host == "localhost"
}

// madeUp has the beginnings of the names that brokers and frameworks make up for each temporary queue.
var madeUp = []string{"amq.gen-", "spring.gen-", "amq.rabbitmq.reply-to.", "_INBOX."}

// foldTopic folds those names, in each part of a destination.
func foldTopic(name string) string {
	parts := strings.Split(name, ":")
	for i, part := range parts {
		if at := slices.IndexFunc(madeUp, func(prefix string) bool { return strings.HasPrefix(part+".", prefix) }); at >= 0 {
			parts[i] = madeUp[at] + "{id}"
		}
	}
	return strings.Join(parts, ":")
}

var grpcCodeNames = [...]string{
	"OK", "CANCELLED", "UNKNOWN", "INVALID_ARGUMENT", "DEADLINE_EXCEEDED", "NOT_FOUND", "ALREADY_EXISTS", "PERMISSION_DENIED",
	"RESOURCE_EXHAUSTED", "FAILED_PRECONDITION", "ABORTED", "OUT_OF_RANGE", "UNIMPLEMENTED", "INTERNAL", "UNAVAILABLE", "DATA_LOSS", "UNAUTHENTICATED",
}

// grpcCodeName turns the old convention's number into the new one's name.
func grpcCodeName(code string) string {
	if n, err := strconv.Atoi(code); err == nil && n >= 0 && n < len(grpcCodeNames) {
		return grpcCodeNames[n]
	}
	return code
}

// Threshold returns where a W3C trace state has its sampling threshold: the "th" of its "ot"
// entry, of 1 to 14 hex digits. The range is empty if there is none.
func Threshold(traceState string) (from, to int) {
	isBlank := func(at int) bool { return traceState[at] == ' ' || traceState[at] == '\t' }
	next := func(mark byte, at, end int) int { // these texts are too short for the library's searches to pay
		for at < end && traceState[at] != mark {
			at++
		}
		return at
	}
	for start := 0; start < len(traceState); {
		end := next(',', start, len(traceState))
		for start < end && isBlank(start) {
			start++
		}
		if !strings.HasPrefix(traceState[start:end], "ot=") {
			start = end + 1
			continue
		}
		for isBlank(end - 1) {
			end--
		}
		for from = start + len("ot="); from < end; from = to + 1 {
			to = next(';', from, end)
			if th, ok := strings.CutPrefix(traceState[from:to], "th:"); ok && len(th) <= 14 && isLowerHex(th) {
				return to - len(th), to
			}
		}
		break
	}
	return 0, 0
}

func isLowerHex(text string) bool {
	for i := range len(text) {
		if c := text[i]; c-'0' > 9 && c-'a' > 5 {
			return false
		}
	}
	return true
}
