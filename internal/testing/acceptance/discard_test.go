package acceptance

import (
	"os"
	"regexp"
	"slices"
)

// discardPattern matches what a node logs when it discards a replica or a log.
var discardPattern = regexp.MustCompile(`.*(has diverged from its group|log is damaged|log is unusable).*`)

func (r *run) listDiscardMessages() (messages []string) {
	for _, node := range slices.Concat(r.listNodes(r.primary), r.listNodes(r.standby)) {
		content, err := os.ReadFile(r.cluster.LogPath(node))
		r.requireNoError(err)
		messages = append(messages, discardPattern.FindAllString(string(content), -1)...)
	}
	return messages
}

// forbidDiscardedState is for faults that damage no disk. The repair would hide a loss of healthy state from the clients.
func (r *run) forbidDiscardedState() (check func()) {
	earlier := r.listDiscardMessages()
	return func() {
		for _, message := range r.listDiscardMessages() {
			if !slices.Contains(earlier, message) {
				r.history.NodeProblems = append(r.history.NodeProblems, "a node has discarded healthy state: "+message)
			}
		}
	}
}
