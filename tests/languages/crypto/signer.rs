//! For test_crypto.py, like signer.c: it runs the operation in a request's path on the lines of its
//! body, which are hexadecimal.

use tercet::crypto::{AesGcm, Error, Hash, PrivateKey, PublicKey, Scheme};
use tercet::{Request, Response};

fn decoded(hex: &[u8]) -> Vec<u8> {
    hex.chunks(2)
        .map(|pair| u8::from_str_radix(&String::from_utf8_lossy(pair), 16).unwrap())
        .collect()
}

fn run(request: &Request) -> Result<Vec<u8>, Error> {
    let given: Vec<_> = request.body.split(|byte| *byte == b'\n').map(decoded).collect();
    let pem = String::from_utf8_lossy(&given[0]);
    let scheme = match request.query() {
        Some("RS256") => Scheme::RsaPkcs1(Hash::Sha256),
        Some("PS256") => Scheme::RsaPss(Hash::Sha256),
        Some("ES256") => Scheme::Ecdsa(Hash::Sha256),
        _ => Scheme::Ed25519,
    };
    match request.path() {
        "/hash" => Ok(Hash::Sha384.digest(&given[0].repeat(100_000))),
        "/hmac" => Ok(Hash::Sha512.hmac(&given[0], &given[1])),
        "/verify-hmac" => {
            Hash::Sha512.verify_hmac(&given[0], &given[1], &given[2]).map(|()| vec![])
        }
        "/encrypt" => AesGcm::new(&given[0])?.encrypt(&given[1], &given[2], &given[3]),
        "/decrypt" => AesGcm::new(&given[0])?.decrypt(&given[1], &given[2], &given[3]),
        "/sign" => PrivateKey::from_pem(&pem)?.sign(scheme, &given[1]),
        "/verify-point" => PublicKey::p256(&given[0], &given[1])?
            .verify(scheme, &given[2], &given[3])
            .map(|()| vec![]),
        _ => PublicKey::from_pem(&pem)?.verify(scheme, &given[1], &given[2]).map(|()| vec![]),
    }
}

fn main() {
    tercet::serve(|request| async move {
        run(&request).map_or_else(
            |error| Response::new(400, error.to_string()),
            |result| Response::new(200, result),
        )
    });
}
