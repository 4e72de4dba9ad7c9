package pki

import "encoding/hex"

// Issuer names the key of the authority that signed the certificate in use.
func (c *Credentials) Issuer() string {
	return hex.EncodeToString(c.current().pair.Leaf.AuthorityKeyId)
}
