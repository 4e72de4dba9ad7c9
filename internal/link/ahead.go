package link

// Ahead is Call for a message that is worth nothing unless it arrives soon. It takes turns with a model's chunks,
// and waits for no other call. It counts toward the link's rate, so the caller keeps it to a small share of that.
// The reply has at most replyBytes.
func (l *Lane) Ahead(name string, body []byte, replyBytes int) ([]byte, error) {
	call, err := l.s.upload(&message{route: lanePrefix + name, body: body, replyBytes: replyBytes}, nil)
	if err != nil {
		return nil, err
	}
	return call()
}
