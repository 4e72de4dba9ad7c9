package values

// Stop leaves out the further spans of a service that has had some, and flags it.
func (l *Log) Stop(service uint64) {
	if n := int(l.byHash.Find(service)) - 1; n >= 0 && !l.services[n].stopped {
		l.stop(&l.services[n])
	}
}
