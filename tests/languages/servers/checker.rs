//! Checks the crate's listing of the store, and its allocator. A failed check is a panic.

use std::collections::BTreeMap;
use std::future::ready;

use tercet::{Response, StoreError, Transaction};

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

fn compare(tx: &Transaction, model: &Model) {
    for (prefix, from) in [("", ""), ("1", ""), ("2", "25"), ("3", "4"), ("x", "")] {
        let expected: Vec<_> = (model.clone().into_iter())
            .filter(|(key, _)| key.starts_with(prefix.as_bytes()) && &key[..] >= from.as_bytes())
            .collect();
        assert!(tx.keys(prefix, from).eq(expected.iter().map(|(key, _)| key.clone())));
        assert!(tx.entries(prefix, from).eq(expected));
    }
}

fn check_listing() {
    let mut model = Model::new();
    for round in 0..4 {
        let committed = tercet::transact(|tx| {
            compare(tx, &model);
            for step in 200 * round..200 * (round + 1) {
                let number = step * 37 % 499;
                let key = format!("{number:-<0$}", if number % 50 == 0 { 512 } else { 0 });
                if step % 7 == 0 {
                    tx.delete(&key);
                    model.remove(key.as_bytes());
                } else {
                    let value = vec![step as u8; [0, 1, 20, 300, 5000][step % 5]];
                    tx.put(&key, &value);
                    model.insert(key.into(), value);
                }
            }
            compare(tx, &model);
            Ok::<_, StoreError>(())
        });
        committed.expect("the store has room");
    }
}

/// It asks for 64 MiB in all, so what is freed of one size must serve the next.
fn check_allocator() {
    #[repr(align(64))]
    struct Aligned(u8);

    for size in (9..1040).step_by(16) {
        let mut blocks: Vec<_> = (0..(1 << 20) / size).map(|at| vec![at as u8; size]).collect();
        for block in blocks.iter_mut().step_by(50) {
            block.reserve(size * 3);
            block.shrink_to_fit();
        }
        assert!(blocks.iter().enumerate().all(|(at, block)| *block == vec![at as u8; size]));
        let aligned = Box::new(Aligned(0));
        assert_eq!(&aligned.0 as *const u8 as usize % 64, 0);
    }
}

fn main() {
    tercet::serve(|request| {
        match request.path() {
            "/listing" => check_listing(),
            _ => check_allocator(),
        }
        ready(Response::new(200, "checked"))
    });
}
