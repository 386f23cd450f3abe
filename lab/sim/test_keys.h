// Real keys, made for the simulator and used nowhere else. They are fixed so that a seed replays.
#pragma once

#include <string_view>

namespace toruscast::lab {

struct TestKey {
  std::string_view secret_key;
  std::string_view public_key;
};

// These have 2,050 bits. So about one signature in three begins with a zero byte, where with 2,048
// bits it is one in two hundred.
constexpr TestKey kRsaTestKeys[] = {
    {"rsa:MIIEpQIBAAKCAQEDd6/Hl9xjNjqry9zDDGjwL7UCKfCiIuPT84N24YV5mpx1VguWKt/cI7/WNF/NGuj4TnDI0R"
     "QoyDG0PGkZDsMNQ7p5ZpFFKHU89Tt5UO/xZSFUh1t36muS6NJyzdl48kNT4wsZ9YG2CxQk2Ci5wrEALWWPXxFmg7q0"
     "NR0ezl6hQeoF1ssxQ0Oz99/06RUqbnqIcO9mi8ac7XQpcKHzLytyI5yjyNOt+pj2jjVcC0ObZLpsnCrFCyPpfNjB0G"
     "C+4wXPMkRSl9V/4O5WYP6hO7HvQ9N4tXBFdLIOZYUVc9fMAeTpMNpDTJKCwd5AZpAQj8ba2SUAXk0XzujejN7lFqLH"
     "mwIDAQABAoIBAAPmodno/gae+2JJ9hF35JZRFVFZ3VyJ48SOL1eOXppvVZSrOF233h/KGAbi5OPZYj32AOvqSsOWdF"
     "RPoeyOruA9UYtB2Cv1V+8786yHYWgwXU66+CvvjRW41whQjFeENDorMlIB3+rsi7zncOmKHZYVfCvOx8SMbX5OQnRl"
     "tg+0E2ExAVPlO7msGUcczIq0FoRHLKxYQMqzHth6Qwb2cfczayOhMPM+H7i0pt6KfmqpXYVQbY+NiFi3sWCMSUZ44t"
     "yrRjPzoQ06A12FDjbagp8tA5qovfOGE0nkm5gAkjSBdx659QSCg1YQm2owyTiyEodW6z++TeTj0Ub7MatWbgECgYEB"
     "7m9gx8qB5DhMMw7QC10Qq0s1b0umaZ90rXPTwOhzMJ4R+bENjlNLxVKbSIFIZNAtutKGrcfx2ECQGjGD8B5lv6COjU"
     "LQsZrIkMv4wjukuu+sSs25fdzRVUI5ZqEOuBYMJ0EcUr+YfiyPq+ueNIQNsubF0s9jvKvYz/eQjLi+H/MCgYEBy5xo"
     "LDoJQn+7zThsii1MVbYAOzu/MK4Tca2ZTaHa/IDBeSlCDX11OWJhkLNvsf9o+hKTUCsc0sp4khK3oaZCbi/PqZNj6f"
     "Uzd8ZtN/hL5JuWfGr2PLC+OSp/sdYxyEwjwcQeKs1k0kqw0f5SYdcEgyLc4IZrdL38WlFU4Mh4y7kCgYEBB8f8BhsP"
     "+UXfwU2hyK45+mkBdQMTIT6k7PTigASDj+iFBoVjCg9+WSOdHK18hexauVUf7Q7DA/BN8OuBzFUrS3TJGKwQ0vAVGM"
     "r5SAax99luPepLj86DD81o+kvqomOA0GB4T91P6eC0NbBakwHwnQVpfPKP71RvM2SMhcb6B+kCgYEAyZh/MPb73Mk+"
     "TNO0+B7KXsYH7/NS9z1Dlhc5KQ4Xia3ILybjrBsdceAvP1MVaRPIrfe72ewvJl5c6GWBWkwc00vxYEYgCxzcSGsmuO"
     "gWEd4U8dnQy+oSZey4Of7jsyGChZlKSifxUzQjvtg4tmWjuwltrKYJOBmlONB31GjaYzECgYEA8lI8olRBTsGfyCoQ"
     "Su1ppylqyA/VncRTWOo9noL4E8Ph43/OdjU8h+rrgouifRPWkvnU00QgOKxq3Bm2U56jKLebYQtldlimKnTutKqxJl"
     "3WHNfY4cYSKwdOYysxCrTaQ0Qxqin31FNzUjdTgAtvIhg3/16oMrOH9qVHgWuidTo=",
     "rsa:MIIBCgKCAQEDd6/Hl9xjNjqry9zDDGjwL7UCKfCiIuPT84N24YV5mpx1VguWKt/cI7/WNF/NGuj4TnDI0RQoyD"
     "G0PGkZDsMNQ7p5ZpFFKHU89Tt5UO/xZSFUh1t36muS6NJyzdl48kNT4wsZ9YG2CxQk2Ci5wrEALWWPXxFmg7q0NR0e"
     "zl6hQeoF1ssxQ0Oz99/06RUqbnqIcO9mi8ac7XQpcKHzLytyI5yjyNOt+pj2jjVcC0ObZLpsnCrFCyPpfNjB0GC+4w"
     "XPMkRSl9V/4O5WYP6hO7HvQ9N4tXBFdLIOZYUVc9fMAeTpMNpDTJKCwd5AZpAQj8ba2SUAXk0XzujejN7lFqLHmwID"
     "AQAB"},
    {"rsa:MIIEpAIBAAKCAQED7MBfjSh/IlTkFv3JkN4VzVHW/w/xwJJhE123OELK7GHoYeVuSsrerQkcJq000r29KIvD7g"
     "apOnuhUloIEVjA7U4Vu63SA6N14dDTe21dSSCcEiWg8zyxnPsKzUlGKHibGf3Q0emHVcxGynnffy3al4nee9WplDnl"
     "ESGJx2UtUQ6DGeCq8NSjy6OM8+8PtaS22ZEm4fSiA3MnZvNLJKPmgn5Yr2XJrLwp44APXwQ2kpD0dufoSfyQQa1cmB"
     "wP6KACZ7F2vroBjXYrr4HmaFzbpUxqE0rJvFL7H9wWSJT0M795E61Mo8iNzj9Domu8z1L3wpbMaVgxke4rFI3G0cTn"
     "fwIDAQABAoIBAGFpNeUCb++nqaTIU8z4QxvbWzadA0lcx7hFcI3Yp+zVVzQlNsAIkssq5Br51Z0Nk95von4cEOHLJP"
     "+jcT8hSt8W9XNzLYvNwrrdxfXO9hQwwFY1Zg5/AWdLTXz2pYHR+OjtsIZRbPNhW9xQht3BLSgI+ql93wmFuBLPnMMt"
     "/iqVFRg1vfUcmyf+6WelLgLoiIENOJXcjT4rK7NbYBA991uxa3WwhyIc73cRbjFxx3oE/BopPSeZwKFW9GfITPlFHN"
     "4Qc1qa3L7TETwmttiOEXe2Jagn8Ckw77wNP3JPpZG9x/4p+ZQ81r+TpokmgsvCmsCS69sf2G3fRvsUNuNhxx0CgYEB"
     "/X1VYte5C4LepHv1gsJN7lJebsxUwp5Yj0Fn55rUievqYOMhhDq3/gLD2R3Umg0hoiIeRyVSYcgNT/CW0feHd7PK0Z"
     "hmuSJp3853knHZfYGOX4Fe6AvnpdZKgQn4zE5JlwJq+zQD9woEXBp2GzGiNXZcK+4RFz80e3aIHwzgTO0CgYEB+Nnh"
     "NUZaA7Ay/+HGTSIigMYW5ktkv6aE63yaUCB+7JEssK/vp5ZzHzhB5Hg8z01g8kW+1siCqRpH21X2w5HOFfyvxcazQS"
     "bPWQMALMNCnPEDBi+uqtd2tG8nYjbPW0xa+RGhMxGsJYGX7Jvof6xyk5tu9C1CnycRnpmrZ9gZJJsCgYBhROxoUoch"
     "i3q2LHRS4oW+WjttK9WC0nhV4UbVENpC+qdkl/huJke6VwzNBsTwJFGngpwFOTrhMDBacrRYoclbMRgnq9Dwx4EvGV"
     "v6uYGsVG+6DBjydFNldeQDfsPhPZEPI4cJLoUTRPZQHz0tM+ykCFTQjkL1DTwX1ilmxC6OgQKBgQEV44htdL4Tjadk"
     "5ffreUCYtXDhbtqUC6ranImsVVbIDNkWoKFAFDZmFudeRTjjuuoEMZPsUg5p2od3GghsehOAUsjGCquczyoPCvHLse"
     "c20AskGpcAfv1eMFjzXMwiqxLgSm362F1zf7QKj38Y1+lxins2eLtVM4IlVNzemjqsxQKBgQEV8LZvOuNwGZRoqFpD"
     "CIw/uAbF2Ut3aBpVKyUyfJ5x/AobDKWsIOXyl4S2hELGONW/1fa0iUBrfusw5hdfqrjpcScbQpRyQl3JTG/4q2ScIm"
     "ogzgu4DJKxjAQ9XCu0b2oLJRz/PqJXDkAOTBAZ4lOTe/pYQSb3hUwUkab0l5pxHQ==",
     "rsa:MIIBCgKCAQED7MBfjSh/IlTkFv3JkN4VzVHW/w/xwJJhE123OELK7GHoYeVuSsrerQkcJq000r29KIvD7gapOn"
     "uhUloIEVjA7U4Vu63SA6N14dDTe21dSSCcEiWg8zyxnPsKzUlGKHibGf3Q0emHVcxGynnffy3al4nee9WplDnlESGJ"
     "x2UtUQ6DGeCq8NSjy6OM8+8PtaS22ZEm4fSiA3MnZvNLJKPmgn5Yr2XJrLwp44APXwQ2kpD0dufoSfyQQa1cmBwP6K"
     "ACZ7F2vroBjXYrr4HmaFzbpUxqE0rJvFL7H9wWSJT0M795E61Mo8iNzj9Domu8z1L3wpbMaVgxke4rFI3G0cTnfwID"
     "AQAB"},
};

constexpr TestKey kEd25519TestKeys[] = {
    {"ed25519:PR7hx1lignNlPNpLTwIEwE6Uu9aOgV30Jph/bcAqVcI=",
     "ed25519:xKr3l6O4cGb6h79DTsBxpyNZ9MONuiHQqe3tld60UqI="},
    {"ed25519:wTHA8ZJ7iXn8VbfOicxIlpda3tMGIUzHIO2c9jV/Jc8=",
     "ed25519:9Ss+z7TnxjGyUW6/sdZgsA2DoTvJBwCQk4NJc+4jEuo="},
};

}  // namespace toruscast::lab
