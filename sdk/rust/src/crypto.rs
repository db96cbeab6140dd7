//! Cryptography that the host does for a guest. See docs/partners.md. sdk/tercet_crypto.h
//! describes the host's side.
//!
//! ```no_run
//! use tercet::crypto::{Hash, PublicKey, Scheme};
//!
//! # fn check(pem: &str, message: &[u8], signature: &[u8]) -> Result<(), tercet::crypto::Error> {
//! PublicKey::from_pem(pem)?.verify(Scheme::Ecdsa(Hash::Sha256), message, signature)
//! # }
//! ```

use std::borrow::Cow;
use std::fmt;

const MAX_KEY_SIZE: usize = 2560;
const MAX_SIGNATURE_SIZE: usize = 512;
const TAG_SIZE: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Error {
    Mismatch,
    BadKey,
    BadArgument,
    TooLarge,
}

impl fmt::Display for Error {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            Error::Mismatch => "the signature or the tag is wrong",
            Error::BadKey => "the key is malformed, of an unsupported size, or of another kind",
            Error::BadArgument => "the algorithm does not allow an input of that size",
            Error::TooLarge => "an input is over 1 MiB",
        })
    }
}

impl std::error::Error for Error {}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hash {
    Sha1 = 1,
    Sha224 = 224,
    Sha256 = 256,
    Sha384 = 384,
    Sha512 = 512,
}

impl Hash {
    pub fn digest(self, message: &[u8]) -> Vec<u8> {
        finish(|progress| unsafe {
            host::hash(self as u32, progress, message.as_ptr(), message.len())
        })
    }

    /// It panics if the key is over 256 KiB.
    pub fn hmac(self, key: &[u8], message: &[u8]) -> Vec<u8> {
        finish(|progress| unsafe {
            host::hmac(
                self as u32,
                progress,
                message.as_ptr(),
                message.len(),
                key.as_ptr(),
                key.len(),
            )
        })
    }

    /// Unlike `==`, it takes the same time wherever `tag` is wrong.
    pub fn verify_hmac(self, key: &[u8], message: &[u8], tag: &[u8]) -> Result<(), Error> {
        let right = self.hmac(key, message);
        let difference = right.iter().zip(tag).fold(0, |bits, (one, other)| bits | (one ^ other));
        (right.len() == tag.len() && difference == 0).then_some(()).ok_or(Error::Mismatch)
    }
}

/// Bytes from the guest's secret seed, for a key or a nonce.
pub fn random<const SIZE: usize>() -> [u8; SIZE] {
    let mut bytes = [0; SIZE];
    assert_eq!(unsafe { host::random_get(bytes.as_mut_ptr(), SIZE) }, 0);
    bytes
}

pub struct AesGcm(Vec<u8>);

impl AesGcm {
    /// The key has 16, 24 or 32 bytes.
    pub fn new(key: &[u8]) -> Result<Self, Error> {
        matches!(key.len(), 16 | 24 | 32).then(|| Self(key.to_vec())).ok_or(Error::BadKey)
    }

    /// The result ends with a tag of 16 bytes. Never use a nonce twice: take `random::<12>()`.
    pub fn encrypt(&self, nonce: &[u8], associated: &[u8], plain: &[u8]) -> Result<Vec<u8>, Error> {
        self.apply(host::aes_gcm_seal, nonce, associated, plain)
    }

    pub fn decrypt(
        &self,
        nonce: &[u8],
        associated: &[u8],
        sealed: &[u8],
    ) -> Result<Vec<u8>, Error> {
        self.apply(host::aes_gcm_open, nonce, associated, sealed)
    }

    fn apply(
        &self,
        call: host::Gcm,
        nonce: &[u8],
        extra: &[u8],
        text: &[u8],
    ) -> Result<Vec<u8>, Error> {
        let [key, nonce, extra, text] = [&self.0, nonce, extra, text].map(parts);
        output(text.1 + TAG_SIZE, |out, _| unsafe {
            call(key.0, key.1, nonce.0, nonce.1, extra.0, extra.1, text.0, text.1, TAG_SIZE, out)
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scheme {
    RsaPkcs1(Hash),
    /// It signs with a random salt of the digest's size, and accepts a salt of any size.
    RsaPss(Hash),
    /// On P-256. A signature is r and s in 32 bytes each, as in a JWT.
    Ecdsa(Hash),
    Ed25519,
}

impl Scheme {
    /// The host's numbers for the scheme and the hash, and its input.
    fn prepare(self, message: &[u8]) -> (u32, u32, Cow<[u8]>) {
        let (scheme, hash) = match self {
            Scheme::RsaPkcs1(hash) => (1, hash),
            Scheme::RsaPss(hash) => (2, hash),
            Scheme::Ecdsa(hash) => (3, hash),
            Scheme::Ed25519 => return (4, 0, message.into()),
        };
        (scheme, hash as u32, hash.digest(message).into())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PublicKey(Vec<u8>);

impl PublicKey {
    /// The first key in the text. Of a private key, it takes the public part.
    pub fn from_pem(text: &str) -> Result<Self, Error> {
        Self::of(&read_key(host::PEM, text.as_bytes())?)
    }

    pub fn from_spki(der: &[u8]) -> Result<Self, Error> {
        read_key(host::SPKI, der).map(Self)
    }

    /// This and the next two take the decoded members of a JWK.
    pub fn rsa(n: &[u8], e: &[u8]) -> Result<Self, Error> {
        Self::from_members(host::RSA_PUBLIC, &[n, e])
    }

    pub fn p256(x: &[u8], y: &[u8]) -> Result<Self, Error> {
        Self::from_members(host::P256_PUBLIC, &[x, y])
    }

    pub fn ed25519(x: &[u8]) -> Result<Self, Error> {
        Self::from_members(host::ED25519_PUBLIC, &[x])
    }

    pub fn verify(&self, scheme: Scheme, message: &[u8], signature: &[u8]) -> Result<(), Error> {
        let (scheme, hash, input) = scheme.prepare(message);
        let [key, input, given] = [&self.0, &*input, signature].map(parts);
        let salt = host::ANY_SALT_SIZE;
        size_of(unsafe {
            host::verify(scheme, hash, key.0, key.1, input.0, input.1, given.0, given.1, salt)
        })
        .map(drop)
    }

    fn from_members(kind: u8, members: &[&[u8]]) -> Result<Self, Error> {
        let mut key = vec![kind];
        for member in members {
            key.extend(u16::try_from(member.len()).map_err(|_| Error::BadKey)?.to_be_bytes());
            key.extend_from_slice(member);
        }
        Self::of(&key)
    }

    fn of(key: &[u8]) -> Result<Self, Error> {
        output(MAX_KEY_SIZE, |out, room| unsafe {
            host::public_key(key.as_ptr(), key.len(), out, room)
        })
        .map(Self)
    }
}

#[derive(Clone)]
pub struct PrivateKey {
    key: Vec<u8>,
    public: PublicKey,
}

impl PrivateKey {
    /// The first key in the text: PKCS #8, PKCS #1 or SEC 1, and not encrypted.
    pub fn from_pem(text: &str) -> Result<Self, Error> {
        Self::of(read_key(host::PEM, text.as_bytes())?)
    }

    pub fn from_pkcs8(der: &[u8]) -> Result<Self, Error> {
        Self::of(read_key(host::PKCS8, der)?)
    }

    pub fn public_key(&self) -> &PublicKey {
        &self.public
    }

    pub fn sign(&self, scheme: Scheme, message: &[u8]) -> Result<Vec<u8>, Error> {
        let salt = matches!(scheme, Scheme::RsaPss(_)).then(random::<64>);
        let (scheme, hash, input) = scheme.prepare(message);
        let salt = salt.as_ref().map_or(&[][..], |salt| &salt[..input.len()]);
        let [key, input, salt] = [&self.key, &*input, salt].map(parts);
        output(MAX_SIGNATURE_SIZE, |out, room| unsafe {
            host::sign(scheme, hash, key.0, key.1, input.0, input.1, salt.0, salt.1, out, room)
        })
    }

    fn of(key: Vec<u8>) -> Result<Self, Error> {
        let public = PublicKey::of(&key)?;
        (public.0 != key).then_some(Self { key, public }).ok_or(Error::BadKey)
    }
}

fn read_key(format: u32, text: &[u8]) -> Result<Vec<u8>, Error> {
    output(MAX_KEY_SIZE, |out, room| unsafe {
        host::read_key(format, text.as_ptr(), text.len(), out, room)
    })
}

fn parts(bytes: &[u8]) -> (*const u8, usize) {
    (bytes.as_ptr(), bytes.len())
}

fn size_of(result: i32) -> Result<usize, Error> {
    match result {
        0.. => Ok(result as usize),
        -1 => Err(Error::Mismatch),
        -2 => Err(Error::BadKey),
        -3 => Err(Error::BadArgument),
        _ => Err(Error::TooLarge),
    }
}

fn output(capacity: usize, write: impl FnOnce(*mut u8, usize) -> i32) -> Result<Vec<u8>, Error> {
    let mut bytes = vec![0; capacity];
    let size = size_of(write(bytes.as_mut_ptr(), capacity))?;
    bytes.truncate(size);
    Ok(bytes)
}

fn finish(step: impl Fn(&mut host::Progress) -> i32) -> Vec<u8> {
    let mut progress = host::Progress { done: 0, data: [0; 64] };
    loop {
        let size = size_of(step(&mut progress)).expect("an HMAC's key may have 256 KiB at most");
        if size > 0 {
            return progress.data[..size].to_vec();
        }
    }
}

mod host {
    pub const PEM: u32 = 0;
    pub const SPKI: u32 = 1;
    pub const PKCS8: u32 = 2;
    pub const RSA_PUBLIC: u8 = 1;
    pub const P256_PUBLIC: u8 = 3;
    pub const ED25519_PUBLIC: u8 = 5;
    pub const ANY_SALT_SIZE: i32 = -1;

    #[repr(C)]
    pub struct Progress {
        pub done: u64,
        pub data: [u8; 64],
    }

    type In = *const u8;
    type Out = *mut u8;
    pub type Gcm =
        unsafe extern "C" fn(In, usize, In, usize, In, usize, In, usize, usize, Out) -> i32;

    #[link(wasm_import_module = "tercet")]
    extern "C" {
        pub fn hash(hash: u32, progress: &mut Progress, data: In, size: usize) -> i32;
        pub fn hmac(
            hash: u32,
            progress: &mut Progress,
            data: In,
            size: usize,
            key: In,
            _: usize,
        ) -> i32;
        pub fn aes_gcm_seal(
            key: In,
            _: usize,
            nonce: In,
            _: usize,
            associated: In,
            _: usize,
            text: In,
            _: usize,
            tag_size: usize,
            out: Out,
        ) -> i32;
        pub fn aes_gcm_open(
            key: In,
            _: usize,
            nonce: In,
            _: usize,
            associated: In,
            _: usize,
            text: In,
            _: usize,
            tag_size: usize,
            out: Out,
        ) -> i32;
        pub fn read_key(format: u32, text: In, size: usize, out: Out, capacity: usize) -> i32;
        pub fn public_key(key: In, size: usize, out: Out, capacity: usize) -> i32;
        pub fn sign(
            scheme: u32,
            hash: u32,
            key: In,
            _: usize,
            input: In,
            _: usize,
            salt: In,
            _: usize,
            out: Out,
            capacity: usize,
        ) -> i32;
        pub fn verify(
            scheme: u32,
            hash: u32,
            key: In,
            _: usize,
            input: In,
            _: usize,
            signature: In,
            _: usize,
            salt_size: i32,
        ) -> i32;
    }

    #[link(wasm_import_module = "wasi_snapshot_preview1")]
    extern "C" {
        pub fn random_get(out: Out, size: usize) -> i32;
    }
}
