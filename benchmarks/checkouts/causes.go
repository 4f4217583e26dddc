package checkouts

import (
	"context"
	"errors"
	"fmt"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/internal/cli/bench"
)

// controls each have one more of the things by which checkouts could slow other requests.
var controls = []struct {
	name string
	bench.Onsale
	pace float64 // times --rate
}{
	{"none", bench.Onsale{Mix: "full"}, 1},
	{"none, 1.25 times the rate", bench.Onsale{Mix: "full"}, 1.25},
	{"none, 1.6 times", bench.Onsale{Mix: "full"}, 1.6}, // as many records
	{"in one slot", bench.Onsale{Mix: "checkout", Carts: bench.CartsBesideSeats}, 1},
	{"of idle carts", bench.Onsale{Mix: "checkout", Carts: bench.IdleCarts}, 1},
	{"real", bench.Onsale{Mix: "checkout"}, 1},
}

func findCauses(ctx context.Context, r *rig.Rig, c rig.Baton) (err error) {
	benches := map[bench.Onsale]*bench.Bench{}
	for _, control := range controls {
		if benches[control.Onsale] == nil {
			b, err := preloaded(ctx, r, c, control.Onsale)
			if err != nil {
				return err
			}
			defer b.Close()
			benches[control.Onsale] = b
		}
	}
	reports, cores := make([][]*bench.Report, len(controls)), make([][]float64, len(controls))
	for turn := range len(controls) * *rounds {
		i := turn % len(controls)
		s := scene{name: controls[i].name, Shape: steady(controls[i].pace)}
		report, busy, err := s.measureWithCores(ctx, c, benches[controls[i].Onsale])
		if err != nil {
			return err
		}
		reports[i], cores[i] = append(reports[i], report), append(cores[i], busy)
	}
	fmt.Println()
	rig.Header("Checkouts", "Cores", "Read p50, ms", "Read p99", "Write p50", "Write p99")
	for i, control := range controls {
		of := func(figure func(*bench.Report) float64) string { return cell(rig.Each(reports[i], figure)) }
		rig.Row(control.name, cell(cores[i]),
			of(func(r *bench.Report) float64 { return r.Read.P50 }), of(func(r *bench.Report) float64 { return r.Read.P99 }),
			of(func(r *bench.Report) float64 { return r.Write.P50 }), of(func(r *bench.Report) float64 { return r.Write.P99 }))
	}
	for _, b := range benches {
		err = errors.Join(err, rig.Audit(ctx, b))
	}
	return err
}
