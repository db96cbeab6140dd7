// The example acquirer at a steady rate, beyond what run.mjs can offer. It starts a cluster, an issuer
// that takes 300 ms and wants a client certificate, and merchants. It checks every reply, and that each
// payment has one charge and its webhook. It needs `make` and `make language-guests`.
//
//	cd benchmarks/acquirer/steady && go run . -language rust -rate 2000 -seconds 120 [-machine-code] [-- FLAG OF DEPLOY...]
//
// The issuer speaks HTTP/2 too, which the flag --env=ISSUER_HTTP2=true has the acquirer use.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

var (
	language    = flag.String("language", "go", "go, ts or rust")
	rate        = flag.Int("rate", 200, "payments a second")
	seconds     = flag.Int("seconds", 120, "that are measured, after the rise")
	rise        = flag.Duration("rise", 20*time.Second, "in which the rate grows evenly from nothing")
	machineCode = flag.Bool("machine-code", false, "have the hosts compile the guests")
	freshTokens = flag.Bool("fresh-tokens", false, "no merchant sends a token twice")
	build       = flag.String("build", "../../../build", "the folder with tercet and languages/")
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

type cluster struct{ folder string }

func (c cluster) run(words ...string) []byte {
	command := exec.Command(filepath.Join(*build, "tercet"), words...)
	command.Env = append(os.Environ(), "TERCET_CLUSTER="+c.folder+"/cluster/cluster.json")
	command.Stderr = os.Stderr
	return must(command.Output())
}

type guestStatus struct {
	Name, URL string
	Slowdown  int
	Replicas  []struct{ Host string }
	Slips     []struct {
		Kind  string
		Slips int
	} `json:"slips_by_kind"`
}

func (c cluster) acquirer() guestStatus {
	var status struct{ Guests []guestStatus }
	check(json.Unmarshal(c.run("status", "--json"), &status))
	return status.Guests[slices.IndexFunc(status.Guests, func(each guestStatus) bool { return each.Name == "acquirer" })]
}

// The CPU time of all threads of a node.
func (c cluster) cpuOf(node string) (total time.Duration) {
	var record struct{ Pid int }
	check(json.Unmarshal(must(os.ReadFile(c.folder+"/cluster/run/"+node+".json")), &record))
	for _, file := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", record.Pid))) {
		if text, err := os.ReadFile(file); err == nil {
			total += time.Duration(must(strconv.ParseInt(strings.Fields(string(text))[0], 10, 64)))
		}
	}
	return total
}

func (c cluster) deploy(world *world) {
	var engine []string
	if *machineCode {
		engine = []string{"--machine-code"}
	}
	c.run(append([]string{"up", "--dir", c.folder + "/cluster", "--detach", "--port=0", "--hosts=6"}, engine...)...)
	module := func(name string) string { return filepath.Join(*build, "languages", name+".wasm") }
	manifest := string(must(os.ReadFile("../../../guests/languages/acquirer-" + *language + "/tercet.toml")))
	manifest = strings.NewReplacer("https://issuer.example", world.issuer, "https://merchants.example", world.merchants).Replace(manifest)
	check(os.WriteFile(c.folder+"/tercet.toml", []byte(manifest), 0o600))
	// The example deletes no payment.
	room := "--data-mib=" + strconv.Itoa(max(64, len(world.payments)/900))
	c.run(append([]string{"deploy", "fraud", module("fraud-rust"), "--restart-on-crash", "--env=DAILY_LIMIT=100000", room}, engine...)...)
	c.run(slices.Concat([]string{"deploy", "acquirer", module("acquirer-" + *language), "--manifest", c.folder + "/tercet.toml", room}, engine, flag.Args())...)
	if *machineCode {
		time.Sleep(3 * time.Second) // Hosts interpret a new module until they have compiled it.
	}
}

func measure() (isRight bool) {
	c := cluster{must(os.MkdirTemp("", "tercet-steady-"))}
	defer os.RemoveAll(c.folder)
	unmeasured := int(paymentsInRise())
	world := newWorld(c.folder, unmeasured+*rate**seconds)
	defer c.run("down", "--dir", c.folder+"/cluster")
	c.deploy(world)

	guest := c.acquirer()
	nodes := []string{guest.Replicas[0].Host, guest.Replicas[1].Host, guest.Replicas[2].Host, "g1"}
	go world.offer(guest.URL + "/payments")
	time.Sleep(*rise)
	cpu := make([]time.Duration, len(nodes))
	for i, node := range nodes {
		cpu[i] = -c.cpuOf(node)
	}
	time.Sleep(time.Duration(*seconds) * time.Second)
	for i, node := range nodes {
		cpu[i] = (cpu[i] + c.cpuOf(node)) / time.Duration(*rate**seconds)
	}
	world.awaitEnd(15 * time.Second)

	guest = c.acquirer()
	figures := world.sum(unmeasured)
	fmt.Printf("%s at %d a second: p50 %d ms, p99 %d ms (%d in the rise), %d refused, %d deferred, %d unfinished, %d wrong; "+
		"a payment takes %d us of a host and %d of the gateway; slowed %d times; slips %v\n",
		*language, *rate, figures.p50.Milliseconds(), figures.p99.Milliseconds(), figures.firstP99.Milliseconds(),
		figures.refused, figures.deferred, figures.unfinished, figures.wrong,
		slices.Min(cpu[:3]).Microseconds(), cpu[3].Microseconds(), guest.Slowdown, guest.Slips)
	world.Lock()
	defer world.Unlock()
	for reason, count := range world.refusals {
		fmt.Printf("%d tries got %s\n", count, reason)
	}
	return figures.wrong == 0
}

func main() {
	flag.Parse()
	if paymentsInRise() < 1 || *seconds < 1 {
		log.Fatal("-rate, -seconds and -rise must each leave room for a payment")
	}
	if !measure() {
		os.Exit(1)
	}
}
