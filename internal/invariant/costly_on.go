//go:build race || checks

package invariant

const isCheckedBuild = true
