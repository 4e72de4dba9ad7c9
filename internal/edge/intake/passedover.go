package intake

import (
	"fmt"

	"go.opentelemetry.io/collector/pdata/pprofile/pprofileotlp"
)

// passedOver tells of a request's profiles that are not stored, though the request succeeds.
// Most are known to measure something else, such as the heap. The sender must hear of any other, as it may be of CPU time.
type passedOver struct {
	profiles int
	unknown  int   // those of them that gave stacks.ErrNoSignOfTime
	why      error // of the last of those
}

func (p passedOver) message() string {
	return fmt.Sprintf("%d of the profiles are not stored: %v", p.unknown, p.why)
}

// otlpAnswer returns an ExportProfilesServiceResponse with a partial success, or nil if there is nothing to tell.
func (p passedOver) otlpAnswer(asJSON bool) []byte {
	if p.unknown == 0 {
		return nil
	}
	answer := pprofileotlp.NewExportResponse()
	answer.PartialSuccess().SetRejectedProfiles(int64(p.unknown))
	answer.PartialSuccess().SetErrorMessage(p.message())
	marshal := answer.MarshalProto
	if asJSON {
		marshal = answer.MarshalJSON
	}
	b, _ := marshal() // a number and a text
	return b
}
