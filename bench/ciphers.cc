// What one TLS record costs to encrypt and to decrypt, in each AES-GCM that Debian 12 packages.
//
//   g++ -O2 -std=c++20 bench/ciphers.cc -lssl -lcrypto -lgcrypt -lsodium -lIPSec_MB && ./a.out
//
// "Cold" empties the core's caches before each batch of six records, one for each link.
#include <gcrypt.h>
#define NO_COMPAT_IMB_API_053  // whose macros clash with the names in OpenSSL
#include <intel-ipsec-mb.h>
#include <openssl/evp.h>
#include <openssl/modes.h>
#include <openssl/ssl.h>
#include <sodium.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <vector>

namespace {

uint8_t key[32] = {1}, nonce[12] = {2}, header[5] = {23, 3, 3};

struct Evp {
  EVP_CIPHER_CTX *e = EVP_CIPHER_CTX_new(), *d = EVP_CIPHER_CTX_new();
  int n;
  Evp() {
    EVP_EncryptInit_ex2(e, EVP_aes_128_gcm(), key, nullptr, nullptr);
    EVP_DecryptInit_ex2(d, EVP_aes_128_gcm(), key, nullptr, nullptr);
  }
  void seal(uint8_t* p, size_t size) {
    EVP_EncryptInit_ex2(e, nullptr, nullptr, nonce, nullptr);
    EVP_EncryptUpdate(e, nullptr, &n, header, 5);
    EVP_EncryptUpdate(e, p, &n, p, size);
    EVP_EncryptFinal_ex(e, p + size, &n);
    EVP_CIPHER_CTX_ctrl(e, EVP_CTRL_AEAD_GET_TAG, 16, p + size);
  }
  bool open(uint8_t* p, size_t size) {
    EVP_DecryptInit_ex2(d, nullptr, nullptr, nonce, nullptr);
    EVP_CIPHER_CTX_ctrl(d, EVP_CTRL_AEAD_SET_TAG, 16, p + size);
    EVP_DecryptUpdate(d, nullptr, &n, header, 5);
    EVP_DecryptUpdate(d, p, &n, p, size);
    return EVP_DecryptFinal_ex(d, p + size, &n) > 0;
  }
};

// The least that SSL_write and SSL_read can cost. After the handshake the BIO takes a record
// without copying it. Its one copy, on reading, could be left to recv().
struct Libssl {
  SSL *client, *server;
  const char* record = nullptr;
  Libssl() {
    SSL_CTX* context = SSL_CTX_new(TLS_method());
    EVP_PKEY* identity = EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519");
    X509* certificate = X509_new();
    ASN1_TIME_set(X509_getm_notBefore(certificate), 0);
    ASN1_TIME_set(X509_getm_notAfter(certificate), 0);
    X509_set_pubkey(certificate, identity);
    X509_sign(certificate, identity, nullptr);
    SSL_CTX_use_cert_and_key(context, certificate, identity, nullptr, 1);
    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set_num_tickets(context, 0);
    client = SSL_new(context), server = SSL_new(context);
    BIO *a, *b;
    BIO_new_bio_pair(&a, 0, &b, 0);
    SSL_set_bio(client, a, a), SSL_set_bio(server, b, b);
    for (int flight = 0; flight < 3; ++flight) SSL_connect(client), SSL_accept(server);

    BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "pointer");
    BIO_meth_set_write(method, [](BIO* bio, const char* from, int count) {
      return *static_cast<const char**>(BIO_get_data(bio)) = from, count;
    });
    BIO_meth_set_read(method, [](BIO* bio, char* to, int count) {
      const char*& from = *static_cast<const char**>(BIO_get_data(bio));
      return std::memcpy(to, from, count), from += count, count;
    });
    BIO_meth_set_ctrl(method,
                      [](BIO*, int what, long, void*) { return 1L * (what == BIO_CTRL_FLUSH); });
    for (SSL* ssl : {client, server}) {
      BIO* bio = BIO_new(method);
      BIO_set_data(bio, &record), BIO_set_init(bio, 1), SSL_set_bio(ssl, bio, bio);
    }
  }
  void seal(uint8_t* p, size_t size) { SSL_write(client, p, size); }
  bool open(uint8_t* p, size_t size) { return SSL_read(server, p, size) == int(size); }
};

struct Gcm128 {
  EVP_CIPHER_CTX *ecb = EVP_CIPHER_CTX_new(), *ctr = EVP_CIPHER_CTX_new();
  GCM128_CONTEXT* gcm;
  static void block(const uint8_t* in, uint8_t* out, const void* self) {
    EVP_Cipher(static_cast<const Gcm128*>(self)->ecb, out, in, 16);
  }
  static void stream(const uint8_t* in, uint8_t* out, size_t blocks, const void* self,
                     const uint8_t* counter) {
    EVP_CIPHER_CTX* context = static_cast<const Gcm128*>(self)->ctr;
    EVP_EncryptInit_ex2(context, nullptr, nullptr, counter, nullptr);
    EVP_Cipher(context, out, in, 16 * blocks);
  }
  Gcm128() {
    EVP_EncryptInit_ex2(ecb, EVP_aes_128_ecb(), key, nullptr, nullptr);
    EVP_EncryptInit_ex2(ctr, EVP_aes_128_ctr(), key, nullptr, nullptr);
    gcm = CRYPTO_gcm128_new(this, block);
  }
  void seal(uint8_t* p, size_t size) {
    CRYPTO_gcm128_setiv(gcm, nonce, 12);
    CRYPTO_gcm128_aad(gcm, header, 5);
    CRYPTO_gcm128_encrypt_ctr32(gcm, p, p, size, stream);
    CRYPTO_gcm128_tag(gcm, p + size, 16);
  }
  bool open(uint8_t* p, size_t size) {
    CRYPTO_gcm128_setiv(gcm, nonce, 12);
    CRYPTO_gcm128_aad(gcm, header, 5);
    CRYPTO_gcm128_decrypt_ctr32(gcm, p, p, size, stream);
    return CRYPTO_gcm128_finish(gcm, p + size, 16) == 0;
  }
};

struct Gcrypt {
  gcry_cipher_hd_t h;
  Gcrypt() {
    gcry_check_version(nullptr);
    gcry_cipher_open(&h, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_GCM, 0);
    gcry_cipher_setkey(h, key, 16);
  }
  void seal(uint8_t* p, size_t size) {
    gcry_cipher_setiv(h, nonce, 12);
    gcry_cipher_authenticate(h, header, 5);
    gcry_cipher_encrypt(h, p, size, nullptr, 0);
    gcry_cipher_gettag(h, p + size, 16);
  }
  bool open(uint8_t* p, size_t size) {
    gcry_cipher_setiv(h, nonce, 12);
    gcry_cipher_authenticate(h, header, 5);
    gcry_cipher_decrypt(h, p, size, nullptr, 0);
    return gcry_cipher_checktag(h, p + size, 16) == 0;
  }
};

struct Sodium {  // It has only AES-256.
  crypto_aead_aes256gcm_state state;
  Sodium() { crypto_aead_aes256gcm_beforenm(&state, key); }
  void seal(uint8_t* p, size_t size) {
    crypto_aead_aes256gcm_encrypt_afternm(p, nullptr, p, size, header, 5, nullptr, nonce, &state);
  }
  bool open(uint8_t* p, size_t size) {
    return !crypto_aead_aes256gcm_decrypt_afternm(p, nullptr, nullptr, p, size + 16, header, 5,
                                                  nonce, &state);
  }
};

template <bool kAvx2Only>
struct Ipsec {
  IMB_MGR* manager = alloc_mb_mgr(0);
  alignas(64) gcm_key_data keys;
  gcm_context_data context;
  Ipsec() {
    kAvx2Only ? init_mb_mgr_avx2(manager) : init_mb_mgr_auto(manager, nullptr);
    IMB_AES128_GCM_PRE(manager, key, &keys);
  }
  void seal(uint8_t* p, size_t size) {
    IMB_AES128_GCM_ENC(manager, &keys, &context, p, p, size, nonce, header, 5, p + size, 16);
  }
  bool open(uint8_t* p, size_t size) {
    uint8_t tag[16];
    IMB_AES128_GCM_DEC(manager, &keys, &context, p, p, size, nonce, header, 5, tag, 16);
    return CRYPTO_memcmp(tag, p + size, 16) == 0;
  }
};

template <class Cipher>
void measure(const char* name) {
  static std::vector<uint8_t> other(8 << 20);
  std::printf("%-22s", name);
  for (bool cold : {false, true}) {
    for (size_t size : {200, 5000, 16384}) {
      Cipher links[6];
      std::vector<uint8_t> record(size + 16);
      std::vector<double> times;
      for (int round = 0; round < 301; ++round) {
        for (size_t i = 0; cold && i < other.size(); i += 64) ++other[i];
        std::memset(record.data(), round, size);
        const auto start = std::chrono::steady_clock::now();
        for (Cipher& link : links) {
          link.seal(record.data(), size);
          if (!link.open(record.data(), size)) std::abort();
        }
        times.push_back((std::chrono::steady_clock::now() - start).count() / 12e3);
      }
      std::ranges::sort(times);
      std::printf(" %7.2f", times[times.size() / 2]);
    }
  }
  std::puts("");
}

}  // namespace

int main() {
  if (sodium_init() < 0) return 1;
  std::puts("us a record: hot 200 B, 5 KB, 16 KB; cold 200 B, 5 KB, 16 KB");
  measure<Libssl>("SSL_write, SSL_read");
  measure<Evp>("OpenSSL EVP");
  measure<Gcm128>("OpenSSL CRYPTO_gcm128");
  measure<Gcrypt>("libgcrypt");
  measure<Sodium>("libsodium, AES-256");
  measure<Ipsec<false>>("ipsec-mb");
  measure<Ipsec<true>>("ipsec-mb, AVX2 only");
}
