package storage

import "slices"

// IndexBuild is a job that builds the version index ahead of the first point read,
// which would otherwise build it on the event loop.
type IndexBuild struct {
	// delta is a copy of the store's, which later commits do not extend.
	delta    delta
	view     *sharedView
	versions *versionIndex
}

// IsIndexed reports whether a point read would find the version index built.
func (s *Store) IsIndexed() bool { return s.versions != nil }

// KeepIndex keeps the version index through the next checkpoint, as a point read does.
func (s *Store) KeepIndex() { s.versionsUsed = true }

// BeginIndexBuild returns a job. The caller must call Run once, and then FinishIndexBuild.
func (s *Store) BeginIndexBuild() *IndexBuild {
	s.indexBuild = &IndexBuild{delta: s.delta, view: s.view}
	s.indexBuild.delta.segments = slices.Clone(s.delta.segments)
	return s.indexBuild
}

// Run indexes the commits that the delta had at BeginIndexBuild. It takes about 0.3 µs per mutation.
func (build *IndexBuild) Run() { build.versions = newVersionIndex(&build.delta, build.view.timestamp) }

// FinishIndexBuild adds the commits that have arrived since BeginIndexBuild, and installs the index.
// It does nothing if a checkpoint or a rollback has removed commits meanwhile, or a read has built the index.
func (s *Store) FinishIndexBuild(build *IndexBuild) {
	if s.indexBuild != build {
		return
	}
	if s.indexBuild = nil; s.view != build.view || s.versions != nil {
		return
	}
	s.versions, s.versionsUsed, build.versions.delta = build.versions, true, &s.delta
	s.versions.addNewCommits(s.view.timestamp)
}
