//! Tokens and cards, with the host's cryptography and the guest's secrets.

use std::collections::HashMap;
use std::error::Error;
use std::time::UNIX_EPOCH;

use serde::Deserialize;
use tercet::crypto::{self, AesGcm, Hash, PublicKey, Scheme};

use crate::text::{from_base64, to_base64, to_hex};

const NONCE_SIZE: usize = 12;
const MOST_TOKENS: usize = 4096;

fn secret(name: &str) -> Vec<u8> {
    tercet::secret(name).unwrap_or_else(|| panic!("there is no secret {name}"))
}

/// The HMAC of a text under the secret of that name, in hex.
pub fn derive(name: &str, text: &str) -> String {
    to_hex(&Hash::Sha256.hmac(&secret(name), text.as_bytes()))
}

/// Stored cards need their key, so this one never changes.
pub struct Vault(AesGcm);

impl Vault {
    pub fn open() -> Result<Self, Box<dyn Error>> {
        Ok(Vault(AesGcm::new(&Hash::Sha256.hmac(&secret("card-key"), b"vault"))?))
    }

    pub fn seal_card(&self, card: &str, payment_id: &str) -> String {
        let nonce = crypto::random::<NONCE_SIZE>();
        let sealed = self.0.encrypt(&nonce, payment_id.as_bytes(), card.as_bytes());
        to_base64(&[&nonce[..], &sealed.expect("a card is short")].concat())
    }

    pub fn open_card(&self, sealed: &str, payment_id: &str) -> Result<String, Box<dyn Error>> {
        let sealed = from_base64(sealed).ok_or("its card is malformed")?;
        let (nonce, text) = sealed.split_at(NONCE_SIZE);
        Ok(String::from_utf8(self.0.decrypt(nonce, payment_id.as_bytes(), text)?)?)
    }
}

#[derive(Deserialize)]
struct Claims {
    sub: String,
    aud: String,
    exp: u64,
}

impl Claims {
    fn merchant(&self) -> Option<String> {
        let is_live = self.exp > UNIX_EPOCH.elapsed().ok()?.as_secs();
        (is_live && self.aud == "payments" && !self.sub.is_empty()).then(|| self.sub.clone())
    }
}

/// A merchant sends one token until it expires, so its signature is checked only once.
#[derive(Default)]
pub struct Tokens {
    pem: Vec<u8>,
    key: Option<PublicKey>,
    /// Under that key.
    verified: HashMap<String, Claims>,
}

impl Tokens {
    /// Checks a JWT. Only ES256 is tried, whatever the token's header says.
    pub fn merchant_of(&mut self, token: &str) -> Option<String> {
        let pem = secret("token-key");
        if pem != self.pem {
            let key = PublicKey::from_pem(std::str::from_utf8(&pem).ok()?).ok();
            *self = Tokens { pem, key, verified: HashMap::new() };
        }
        if let Some(claims) = self.verified.get(token) {
            return claims.merchant();
        }
        let (signed, signature) = token.rsplit_once('.')?;
        let es256 = Scheme::Ecdsa(Hash::Sha256);
        self.key.as_ref()?.verify(es256, signed.as_bytes(), &from_base64(signature)?).ok()?;
        let claims = serde_json::from_slice(&from_base64(signed.split_once('.')?.1)?).ok()?;
        if self.verified.len() == MOST_TOKENS {
            self.verified.clear();
        }
        self.verified.entry(token.into()).or_insert(claims).merchant()
    }
}
