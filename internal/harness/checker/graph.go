package checker

import "slices"

// edgeKind is the reason why one vertex must precede another.
type edgeKind uint8

const (
	observedBy edgeKind = iota
	doesNotObserve
	endsBefore
	survivesUnlike
	// continues leaves a vertex that is not an operation.
	continues
)

func (k edgeKind) String() string {
	return [...]string{"is observed by", "does not observe", "ends before", "survives the fork, unlike", ""}[k]
}

type edge struct {
	from, to int32
	kind     edgeKind
}

// graph is a directed graph, as the outgoing edges of each vertex.
type graph struct{ edges [][]edge }

func newGraph(vertexCount int) *graph { return &graph{edges: make([][]edge, vertexCount)} }

// addVertices returns the first of count new vertices.
func (g *graph) addVertices(count int) int {
	g.edges = append(g.edges, make([][]edge, count)...)
	return len(g.edges) - count
}

func (g *graph) addEdge(from, to int, kind edgeKind) {
	g.edges[from] = append(g.edges[from], edge{int32(from), int32(to), kind})
}

// findCycle returns the edges of a short cycle, or nil. Its depth-first search
// keeps its own stack, because a path can contain every operation.
func (g *graph) findCycle() []edge {
	isOnStack, visitedEdgeCounts := make([]bool, len(g.edges)), make([]int, len(g.edges))
	for root := range g.edges {
		stack := []int32{int32(root)}
		for len(stack) > 0 {
			vertex := stack[len(stack)-1]
			isOnStack[vertex] = visitedEdgeCounts[vertex] < len(g.edges[vertex])
			if !isOnStack[vertex] {
				stack = stack[:len(stack)-1]
				continue
			}
			next := g.edges[vertex][visitedEdgeCounts[vertex]].to
			visitedEdgeCounts[vertex]++
			if isOnStack[next] {
				return g.findShortestCycle(next)
			}
			stack = append(stack, next)
		}
	}
	return nil
}

// findShortestCycle searches breadth first from start, which must be on a cycle.
func (g *graph) findShortestCycle(start int32) []edge {
	incoming := make([]*edge, len(g.edges))
	for queue := []int32{start}; incoming[start] == nil; queue = queue[1:] {
		for index, outgoing := range g.edges[queue[0]] {
			if incoming[outgoing.to] == nil {
				incoming[outgoing.to] = &g.edges[queue[0]][index]
				queue = append(queue, outgoing.to)
			}
		}
	}
	cycle := []edge{*incoming[start]}
	for last := cycle[0]; last.from != start; cycle = append(cycle, last) {
		last = *incoming[last.from]
	}
	slices.Reverse(cycle)
	return cycle
}
