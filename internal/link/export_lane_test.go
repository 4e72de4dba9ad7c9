package link

// SendKeys sends a message as a reply with keys is sent.
func (l *Lane) SendKeys(name string, body []byte) ([]byte, error) { return l.sendKeys(name, body) }
