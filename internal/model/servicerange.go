package model

import (
	"iter"
	"slices"
	"sort"
	"strings"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/names"
	"tracefold/internal/model/stacks"
	"tracefold/internal/model/text"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/span/redact"
)

// serviceRangeRef is what the index says of a range's services.
type serviceRangeRef struct {
	directory      blob
	offset, size   int64 // of the blobs that the directory names
	firstRow, rows int
	opened         lazy[*openServiceRange]
}

type openServiceRange struct {
	services  []*Service // by name
	directory []byte
	nameBlob  []byte
	wordBlob  blob
	words     spare[*values.Words]
}

// Service is one service of a model.
type Service struct {
	Name string
	// Its rows have the model's numbers from FirstRow up to EndRow.
	FirstRow, EndRow uint32
	GaveUp           []string // not empty if it is flagged

	model                           *Model
	serviceRange                    *openServiceRange
	stored                          names.Stored
	layout                          []byte // the first half of its values; see values.Halves
	timeline                        []byte
	versionLabels                   stacks.VersionLabels // that gave its profiles their versions
	attrBlob, symbolBlob, stackBlob blob
	rows                            lazy[[]*span.Row]
	losses                          []names.Loss // by row, once those are decoded
	values                          spare[values.Reader]
	aims                            spare[*values.Aims]
	tuples                          spare[*values.Table]
}

func (m *Model) serviceRange(r int) (*openServiceRange, error) {
	ref := &m.shelves[r]
	return ref.opened.get(func() (*openServiceRange, error) {
		directory, err := m.load(ref.directory)
		if err != nil || directory == nil {
			return &openServiceRange{}, err
		}
		c := &cursor{codec.NewReader(directory), ref.offset, ref.offset + ref.size}
		sh := &openServiceRange{directory: directory, nameBlob: c.Bytes(), wordBlob: c.blob()}
		list, err := text.Decode(sh.nameBlob)
		if err != nil {
			return nil, err
		}
		row := uint64(ref.firstRow)
		for _, name := range list {
			s := &Service{Name: name, FirstRow: uint32(row), GaveUp: m.flags[name], model: m, serviceRange: sh, stored: names.ReadStored(c.Reader, m.old)}
			if !m.old {
				s.layout = c.Bytes()
			}
			if m.HasTimelines() {
				s.timeline = c.Bytes()
			}
			if s.versionLabels = stacks.AnyVersionLabel; !m.format.NoVersionLabels {
				s.versionLabels = stacks.VersionLabels(c.Byte())
			}
			s.attrBlob, s.symbolBlob, s.stackBlob = c.blob(), c.blob(), c.blob()
			row += uint64(s.stored.Rows)
			s.EndRow = uint32(row)
			sh.services = append(sh.services, s)
		}
		if row != uint64(ref.firstRow+ref.rows) || c.at != c.end {
			c.Fail("a directory that does not match the index")
		}
		m.held.Add(int64(len(directory) + 400*len(list)))
		return sh, c.Err()
	})
}

// Service returns a service, or nil if the model has nothing of it.
func (m *Model) Service(name string) (*Service, error) {
	sh, err := m.serviceRange(rangeOf(xxh3.HashString(name)))
	if err != nil {
		return nil, err
	}
	if i, ok := slices.BinarySearchFunc(sh.services, name, func(s *Service, name string) int { return strings.Compare(s.Name, name) }); ok {
		return sh.services[i], nil
	}
	return nil, nil
}

// services yields the services that a name stands for, or all if it is empty. It stops at an error.
func (m *Model) services(name string) iter.Seq2[*Service, error] {
	return func(yield func(*Service, error) bool) {
		if name != "" && (!m.hidden.asked || !redact.HasBlank(name)) {
			if s, err := m.Service(name); s != nil || err != nil {
				yield(s, err)
			}
			return
		}
		for r := range m.shelves {
			sh, err := m.serviceRange(r)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, s := range sh.services {
				if (name == "" || redact.StandsFor(name, s.Name)) && !yield(s, nil) {
					return
				}
			}
		}
	}
}

// Row returns the row that a path or the flat table names, and its service.
func (m *Model) Row(number uint32) (*span.Row, *Service, error) {
	sh, err := m.serviceRange(m.rangeOfRow(number))
	if err != nil {
		return nil, nil, err
	}
	s := sh.services[sort.Search(len(sh.services), func(i int) bool { return sh.services[i].EndRow > number })]
	rows, err := s.Rows()
	if err != nil {
		return nil, nil, err
	}
	return rows[number-s.FirstRow], s, nil
}

func (m *Model) rangeOfRow(number uint32) int {
	return sort.Search(Ranges-1, func(r int) bool { return m.shelves[r+1].firstRow > int(number) })
}

// Rows returns the service's rows, in order of name, kind and dimensions. Those of one operation share its Op.
func (s *Service) Rows() ([]*span.Row, error) {
	return s.rows.get(func() (rows []*span.Row, err error) {
		rows, s.losses, err = s.stored.Decode(s.Name, s.model.usage)
		s.model.held.Add(128*int64(s.stored.Ops) + 96*int64(len(rows)))
		if err == nil {
			err = s.hideRows(rows)
			blankRows(rows, s.Shown())
		}
		return rows, err
	})
}
