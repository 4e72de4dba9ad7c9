package link

import (
	"context"

	"tracefold/internal/link/coverage"
)

const routeCoverage = "coverage"

// HandleCoverage registers what answers the regions' questions. Call it before Serve.
func (s *Server) HandleCoverage(answer func(ctx context.Context, region string, q coverage.Question) (coverage.Answer, error)) {
	handleQuestion(s, routeCoverage, answer)
}

// AskCoverage puts a question to the center.
func (l *Lane) AskCoverage(q coverage.Question) (coverage.Answer, error) {
	return askQuestion[coverage.Answer](l, routeCoverage, q)
}
