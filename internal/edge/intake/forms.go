package intake

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/edge/intake/topprof"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span/record"
)

// Senders and Collectors can part a profile's samples and send the parts again in other company. So OTLP profiles and JFR recordings
// are stored in their smallest parts, each with the stacks.Alias values by which a shard knows it in any company.
// journal/profile-identity.md has the reasons. The hashes are stored, and must never change.

// What an alias of a type of time in an OTLP profile says has been counted.
const (
	columnAlone  = iota + 1 // one sample type, without the other
	columnOfBoth            // one sample type, together with the other
	onlyCounts              // the counts of these stacks, without their time
	onlyTime                // the time of these stacks, without their counts
)

// otlpParts returns a profile for each type of time in whole, which is what release 0ab53f81 stored.
func otlpParts(whole record.Profile, c stacks.Compacted, sent *topprof.Profile) (parts []record.Profile, err error) {
	former := formerAlias(whole.Identity, whole.End, stacks.ContentOf(whole.Body))
	for _, read := range c.Columns {
		measured := topprof.Hash(sent.Measurement, xxh3.HashString(read.Type))
		alias := func(use stacks.Use, what, of uint64) stacks.Alias {
			return stacks.Alias{End: whole.End, Identity: measured, Fingerprint: topprof.Hash(measured, what, of), Use: use}
		}
		time, aliases := sent.Columns[read.Time], []stacks.Alias{former}
		identity := topprof.Hash(measured, time.Samples)
		if read.Count >= 0 && read.Count != read.Time {
			counts := sent.Columns[read.Count]
			identity = topprof.Hash(measured, time.Samples, counts.Samples)
			for _, column := range []topprof.Column{time, counts} {
				aliases = append(aliases, alias(stacks.Sought, columnAlone, column.Samples), alias(stacks.Left, columnOfBoth, column.Samples))
			}
		} else { // either sample type alone is read as all of the time, so only the first of them to come counts
			has, lacks := uint64(onlyTime), uint64(onlyCounts)
			if read.Count == read.Time {
				has, lacks = lacks, has
			}
			aliases = append(aliases, alias(stacks.Left, columnAlone, time.Samples), alias(stacks.Sought, columnOfBoth, time.Samples),
				alias(stacks.Left, has, time.Stacks), alias(stacks.Sought, lacks, time.Stacks))
			if time.Listed != time.Stacks {
				aliases = append(aliases, alias(stacks.Left, has, time.Listed), alias(stacks.Sought, lacks, time.Listed))
			}
		}
		part := whole
		part.Identity, part.Sent = identity, whole.Sent/len(c.Columns)
		if part.Body, err = stacks.OneType(whole.Body, read.Type, aliases); err != nil {
			return nil, err
		}
		parts = append(parts, part)
	}
	return parts, nil
}

func formerAlias(identity uint64, end int64, content stacks.Content) stacks.Alias {
	return stacks.Alias{End: end, Identity: identity, Fingerprint: content.Fingerprint(identity, end), Use: stacks.Former}
}

const (
	// redated is how far `until` may be from a recording's own end. Past that, the sender means the samples to stand for another time.
	redated = 10 * time.Minute
	// earlierDumps is how many of the dumps that came before a recording it looks for among those that release 0ab53f81 took.
	earlierDumps = 4
)

// jfrParts returns a profile for each chunk of a recording, since each dump of a running recording repeats the chunks of the one before.
// whole is what release 0ab53f81 stored. The last chunk keeps its end, and the others have their own.
func jfrParts(whole record.Profile, c stacks.Compacted, u upload, meta stacks.Meta) (parts []record.Profile, _ error) {
	if c.End == 0 || time.Duration(whole.End-c.End).Abs() > redated {
		return []record.Profile{whole}, nil
	}
	sender := xxh3.HashSeed(u.id, u.sender)
	meta.WantsAsSent = nil
	chunkAlias := func(chunk []byte, end int64) stacks.Alias {
		hash := xxh3.HashSeed(chunk, sender)
		return stacks.Alias{End: end, Identity: hash, Fingerprint: hash, Use: stacks.Sought | stacks.Left}
	}
	var aliases [][]stacks.Alias
	var dumps []stacks.Alias // for each part, the former fingerprint of a dump that ended with it
	var content stacks.Content
	var size int
	var end int64
	if chunks := topprof.CountChunks(u.data); chunks == 1 || chunks > MaxPushedProfiles/10 {
		parts, aliases = append(parts, whole), append(aliases, []stacks.Alias{chunkAlias(u.data, c.End)})
	} else if err := topprof.JFRChunks(u.data, u.jfrLabels, meta.Period, func(chunk, pprof []byte) error {
		if size += len(chunk); pprof == nil {
			return nil
		}
		c, err := compactConverted(pprof, meta)
		if err != nil {
			return err
		}
		own, part := chunkAlias(chunk, c.End), whole
		part.Identity, part.Former, part.End, part.Body, part.Sent = own.Identity, nil, c.End, c.Body, len(chunk)
		content, end = content.Plus(stacks.ContentOf(c.Body)), max(end, c.End)
		dumps = append(dumps, formerAlias(xxh3.HashSeed(u.data[:size], u.scopes[0]), end, content))
		parts, aliases = append(parts, part), append(aliases, []stacks.Alias{own})
		return nil
	}); err != nil {
		return nil, err
	}
	if last := len(dumps) - 1; last >= 0 {
		parts[last].End, dumps[last] = whole.End, formerAlias(whole.Identity, whole.End, stacks.ContentOf(whole.Body))
	}
	for i := range parts {
		var err error
		if parts[i].Body, err = stacks.WithAliases(parts[i].Body, slices.Concat(aliases[i], dumps[min(max(i, len(dumps)-1-earlierDumps), len(dumps)):])); err != nil {
			return nil, err
		}
	}
	return parts, nil
}
