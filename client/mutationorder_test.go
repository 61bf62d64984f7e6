package client_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// sequentialModel builds a OneShot, and applies each of its elements to rows at once.
type sequentialModel struct {
	transaction client.OneShot
	rows        map[string]string
	description []string
	// kind and key describe the first failure.
	kind error
	key  string
}

func (m *sequentialModel) recordFailure(kind error, key string) {
	if m.kind == nil {
		m.kind, m.key = kind, key
	}
}

func (m *sequentialModel) addCondition(key string) {
	m.description = append(m.description, "if-present "+key)
	m.transaction.RequirePresent([]byte(key))
	if _, found := m.rows[key]; !found {
		m.recordFailure(client.ErrConditionFailed, key)
	}
}

// addOverwrite deletes key if value is empty.
func (m *sequentialModel) addOverwrite(key, value string) {
	m.description = append(m.description, fmt.Sprintf("set %s %q", key, value))
	if value == "" {
		m.transaction.Delete([]byte(key))
		delete(m.rows, key)
		return
	}
	m.transaction.Put([]byte(key), []byte(value))
	m.rows[key] = value
}

func (m *sequentialModel) addIncrement(key string, amount, minimum, maximum int64) {
	m.description = append(m.description, fmt.Sprintf("add %s %d min %d max %d", key, amount, minimum, maximum))
	m.transaction.AddBounded([]byte(key), amount, minimum, maximum)
	text, found := m.rows[key]
	value, err := strconv.ParseInt(text, 10, 64)
	switch sum := new(big.Int).Add(big.NewInt(value), big.NewInt(amount)); {
	case found && err != nil || !sum.IsInt64():
		m.recordFailure(client.ErrInvalidArgument, key)
	case sum.Int64() < minimum || sum.Int64() > maximum:
		m.recordFailure(client.ErrConditionFailed, key)
	default:
		m.rows[key] = sum.String()
	}
}

func TestOneShotMatchesSequentialEvaluation(t *testing.T) {
	t.Parallel()
	db := localclustertest.OpenClient(t, localclustertest.Start(t, localcluster.Options{PrimaryNodeCount: 1, OmitStandby: true}))
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			// Two of the keys share a shard.
			keys := []string{fmt.Sprintf("{%d}a", seed), fmt.Sprintf("{%d}b", seed), fmt.Sprint("c", seed)}
			for random, count := rand.New(rand.NewPCG(seed, 0)), 0; count < 100; count++ {
				checkRandomOneShot(t, db, random, keys)
			}
		})
	}
}

func checkRandomOneShot(t *testing.T, db *client.Client, random *rand.Rand, keys []string) {
	amounts := []int64{1, -1, 5, -5, math.MaxInt64, math.MinInt64}
	values := []string{"", "text", "0", "-10", "3", fmt.Sprint(math.MaxInt64), fmt.Sprint(math.MinInt64)}
	initial := sequentialModel{rows: map[string]string{}}
	for _, key := range keys {
		initial.addOverwrite(key, values[random.IntN(len(values))])
	}
	_, err := db.Commit(t.Context(), &initial.transaction)
	require.NoError(t, err)

	model, isBounded := sequentialModel{rows: maps.Clone(initial.rows)}, map[string]bool{}
	for range random.IntN(3) {
		model.addCondition(keys[random.IntN(len(keys))])
	}
	for usedKeyCount, remaining := 1+random.IntN(len(keys)), 1+random.IntN(5); remaining > 0; remaining-- {
		switch key, amount, choice := keys[random.IntN(usedKeyCount)], amounts[random.IntN(len(amounts))], random.IntN(5); {
		case choice == 0 && !isBounded[key]:
			model.addOverwrite(key, values[random.IntN(len(values))])
		case choice == 1:
			isBounded[key] = true
			model.addIncrement(key, amount, -6, 6)
		default:
			model.addIncrement(key, amount, math.MinInt64, math.MaxInt64)
		}
	}
	description := fmt.Sprintf("%q on %v", model.description, initial.rows)
	_, err = db.Commit(t.Context(), &model.transaction)
	require.ErrorIs(t, err, model.kind, description)
	if failure, hasFailed := errors.AsType[*client.Error](err); hasFailed {
		require.Equal(t, model.key, string(failure.Key), description)
		model.rows = initial.rows
	}
	for _, key := range keys {
		value, err := db.Get(t.Context(), []byte(key))
		require.NoError(t, err)
		require.Equal(t, model.rows[key], string(value.Data), description)
	}
}
