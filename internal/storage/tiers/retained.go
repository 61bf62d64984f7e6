package tiers

// Seal syncs the tables of the Builder, and returns a Manifest that only lists them. Open keeps
// them if it is among the retained ones, for ResumeBuilder. Nothing may be added afterwards.
func (builder *Builder) Seal() (Manifest, error) {
	if err := builder.finishTable(); err != nil {
		return Manifest{}, err
	}
	manifest := Manifest{Partitions: []PartitionInfo{{}}}
	for _, f := range builder.edit.files {
		manifest.Tables = append(manifest.Tables, f.TableInfo)
		manifest.Partitions[0].Runs = append(manifest.Partitions[0].Runs, [2]uint64{f.Number, uint64(f.BlockBytes)})
	}
	return manifest, nil
}

// ResumeBuilder returns the Builder whose Seal has described sealed, and releases sealed.
// The caller must call Abort, even after an error.
func (tree *Tree) ResumeBuilder(sealed *Version) (*Builder, error) {
	defer sealed.Release()
	builder := tree.NewBuilder(BatchWrites)
	for _, f := range sealed.files {
		f.referenceCount.Add(1)
		builder.edit.files = append(builder.edit.files, f)
		if err := f.LoadIndex(); err != nil {
			return builder, err
		}
	}
	return builder, nil
}

// GetFileName returns the name of the table in the directory of its Tree.
func (info TableInfo) GetFileName() string { return formatTableName(info.Number) }
