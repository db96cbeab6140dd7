tercet_unit_test(follower tercet::protocol::follower)
