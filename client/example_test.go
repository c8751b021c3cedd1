package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/client"
)

func ExampleClient_Lookup() {
	servers, _ := client.GetExampleCluster() // In production, the "dns" addresses of cluster.json.
	c, err := client.New(client.Config{Servers: servers})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	result, err := c.Lookup(context.Background(), "www.example.", dns.TypeA)
	if err != nil {
		log.Print(err)
		return
	}
	fmt.Println(result.Message.Answer[0].(*dns.A).A)
	// Output: 192.0.2.1
}

// A prerequisite makes a registration succeed for one of several competing clients.
func ExampleClient_Update() {
	servers, key := client.GetExampleCluster() // In production, key is "tsig" of cluster.json.
	c, err := client.New(client.Config{Servers: servers, Key: key})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	record, _ := dns.NewRR("shop.example. 3600 NS ns1.hosting.invalid.")
	registration := client.NewUpdate("example.").RequireNoName("shop.example.").Add(record)
	for range 2 {
		switch err := c.Update(context.Background(), registration); {
		case err == nil:
			fmt.Println("registered")
		case errors.Is(err, client.ErrPrerequisiteFailed):
			fmt.Println("the name is taken")
		case errors.Is(err, client.ErrUnknownOutcome):
			fmt.Println("the update may still take effect")
		default:
			fmt.Println("not applied:", err)
		}
	}
	// Output:
	// registered
	// the name is taken
}
