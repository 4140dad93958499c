package rondo

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/gocql/gocql"
)

const (
	refreshInterval = 30 * time.Second

	// The monotonic clock stops while the machine is suspended, which shows as a step of the wall clock.
	maxWallClockStep = time.Second
)

// clockSample is the cluster's time at one local time.
type clockSample struct {
	clusterTime time.Time
	localTime   time.Time
}

// requestIDSource generates version 7 UUIDs with the cluster's time, because a node refuses an ID whose time is wrong by a day.
type requestIDSource struct {
	session      *gocql.Session
	sample       atomic.Pointer[clockSample]
	isRefreshing atomic.Bool
}

// generateID returns an ID with 74 cryptographically random bits.
func (source *requestIDSource) generateID(ctx context.Context) (id gocql.UUID, err error) {
	clusterTime, err := source.getClusterTime(ctx)
	if err != nil {
		return id, err
	}
	binary.BigEndian.PutUint64(id[:], uint64(clusterTime.UnixMilli())<<16)
	_, err = rand.Read(id[6:])
	id[6] = 0x70 | id[6]&0x0F
	id[8] = 0x80 | id[8]&0x3F
	return id, err
}

func (source *requestIDSource) getClusterTime(ctx context.Context) (time.Time, error) {
	sample := source.sample.Load()
	if sample == nil {
		return source.queryClusterTime(ctx)
	}
	now := time.Now()
	elapsed := now.Sub(sample.localTime)
	if wallElapsed := now.Round(0).Sub(sample.localTime); (wallElapsed - elapsed).Abs() > maxWallClockStep {
		return source.queryClusterTime(ctx)
	}
	if elapsed > refreshInterval && source.isRefreshing.CompareAndSwap(false, true) {
		go func() {
			defer source.isRefreshing.Store(false)
			// After an error, the previous sample stays in use.
			_, _ = source.queryClusterTime(context.Background())
		}()
	}
	return sample.clusterTime.Add(elapsed), nil
}

func (source *requestIDSource) queryClusterTime(ctx context.Context) (time.Time, error) {
	var now gocql.UUID
	query := source.session.Query("SELECT now() FROM system.local").WithContext(ctx)
	if err := query.RetryPolicy(&gocql.SimpleRetryPolicy{NumRetries: defaultRetryCount}).Scan(&now); err != nil {
		return time.Time{}, err
	}
	source.sample.Store(&clockSample{clusterTime: now.Time(), localTime: time.Now()})
	return now.Time(), nil
}
